"""After an upgrade, three rare kinds of unique index take a duplicate, and a view's text may call another function.

EARLIER names a build of the last release (69d893fa).

Causes: an index whose rebuild failed for want of a client's search_path still checks writes (`Doubt::Unverified`). One
on `quote_literal` of a date follows each writer's DateStyle. A call's cast to a domain was not stored in its text.
A rebuild lacks the settings of clients, and `may_follow_settings` (catalog/src/old_calls.rs) is only a guess.
An old view with a bare `tableoid` beside a join still runs, but its text is refused, so its dump does not restore.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import _by_hand
from _by_hand import sites
from harness import TIDEPOOL, expect, main, same


@contextmanager
def upgraded(setup: str) -> Iterator[Any]:
    with sites("bank") as (bank,):
        _by_hand.TIDEPOOL = os.environ["EARLIER"]
        bank.start(nodes=1)
        bank.connect().ok(f"""create domain eur as numeric(12, 2); create table t (e eur, n numeric, day date);
            insert into t values (1, 1, '2020-01-02'); {setup}""")
        bank.stop(*bank.servers())
        _by_hand.TIDEPOOL = TIDEPOOL
        bank.start(init=False, nodes=1)
        bank.cli("upgrade")
        yield bank.connect()


def refuses_a_duplicate(setup: str, setting: str) -> None:
    with upgraded(setup) as client:
        expect(client.query(f"set {setting}; insert into t table t")[-1].state, "the index took a duplicate")


def failed_rebuild(helper: str = "parts") -> None:
    refuses_a_duplicate(
        f"""create schema app; set search_path = app, public; create function parts() returns int immutable return 3;
        create function share(anyelement) returns anyelement immutable language plpgsql as
            'begin return $1 / {helper}(); end'; create unique index on t ((share(e)::text))""",
        "search_path = app, public",
    )


def styles() -> None:
    refuses_a_duplicate("create unique index on t (quote_literal(day))", "datestyle = German")


def rebuilt_without_a_setting() -> None:
    refuses_a_duplicate(
        """set datestyle = German; create function shown(date) returns text immutable language plpgsql as
            'begin return (select $1::text); end'; create unique index on t (shown(day))""",
        "datestyle = German",
    )


def printed_view() -> None:
    with upgraded("""create function k(eur) returns int return 1; create function k(float8) returns int return 2;
            create view v as select k(e) as a, k(n) as b from t""") as client:
        same("the answer of its text", client.ok(client.one("select pg_get_viewdef('v')")), client.ok("table v"))


def bare_tableoid() -> None:
    with upgraded("create view v as select tableoid::regclass as source from t join t other using (n)") as client:
        same("the error of its text", client.query(client.one("select pg_get_viewdef('v')"))[-1].state, None)


def control() -> None:
    failed_rebuild("app.parts")


main(failed_rebuild, styles, rebuilt_without_a_setting, printed_view, bare_tableoid, control)
