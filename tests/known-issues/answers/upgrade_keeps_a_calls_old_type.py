"""After an upgrade widens a call's type, a unique index on it refuses a new value, and REFRESH gets 0A000.

EARLIER names a build of the last release (69d893fa), in which a polymorphic default did not widen a call.

Cause: stored types don't change (journal/bugs/upgrade-leaves-a-function-index-stale.md).

Should: both succeed.
"""

import os

import _by_hand
from _by_hand import sites
from harness import TIDEPOOL, main, same


def made_by(program):
    with sites("bank") as (bank,):
        _by_hand.TIDEPOOL = program
        bank.start(nodes=1)
        bank.connect().ok("""create table loans (cents bigint); insert into loans values (1000);
            create function due(cents anycompatible, rate anycompatible default 0.035) returns anycompatible
                immutable language sql as 'select cents * rate';
            create unique index on loans (due(cents)); create materialized view dues as select due(cents) from loans""")
        bank.stop(*bank.servers())
        _by_hand.TIDEPOOL = TIDEPOOL
        bank.start(init=False, nodes=1)
        bank.cli("upgrade")
        client = bank.connect()
        assert client.one("select due(1000::bigint) <> due(1001::bigint)") == "t"
        for statement in "insert into loans values (1001)", "refresh materialized view dues":
            same(statement, client.query(statement)[-1].state, None)


def last_release():
    made_by(os.environ["EARLIER"])


def control():
    made_by(TIDEPOOL)


main(last_release, control)
