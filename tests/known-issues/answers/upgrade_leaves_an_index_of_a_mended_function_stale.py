"""After an upgrade, an index agrees with its table, and a unique one holds. Or else it gets 55000.

This release computes some functions otherwise than the last did. EARLIER names a build of the last release
(69d893fa).
"""

import os

import _by_hand
from _by_hand import sites
from harness import TIDEPOOL, main, same


def upgraded(function):
    with sites("bank") as (bank,):
        _by_hand.TIDEPOOL = os.environ["EARLIER"]
        bank.start(nodes=1)
        bank.connect().ok(f"""create table loans (id int primary key, cents bigint); {function};
            insert into loans select i, i * 1000 from generate_series(1, 5000) i; create unique index on loans \
(due(cents))""")
        bank.stop(*bank.servers())
        _by_hand.TIDEPOOL = TIDEPOOL
        bank.start(init=False, nodes=1)
        bank.cli("upgrade")
        client = bank.connect()
        due = client.one("select due(cents) from loans where id = 7")
        found = client.query(f"select id from loans where due(cents) = {due}")[-1]
        if found.state == "55000":
            return
        same(f"the loans with {due} due", found.rows, [("7",)])
        same("a duplicate", client.query("insert into loans values (0, 7000)")[-1].state, "23505")


def polymorphic_default():
    upgraded(
        "create function due(c anycompatible, rate anycompatible default 1.035) returns anycompatible "
        "immutable language sql as 'select c * rate'"
    )


def record_named_like_its_function():
    upgraded("""create function due(cents bigint) returns bigint immutable language plpgsql as
        $$ declare due loans := row(0, cents + 35); begin return due.cents; end $$""")


def control():
    upgraded(
        "create function due(c numeric, rate numeric default 1.035) returns numeric "
        "immutable language sql as 'select c * rate'"
    )


main(polymorphic_default, record_named_like_its_function, control)
