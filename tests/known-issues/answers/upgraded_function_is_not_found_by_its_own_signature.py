"""After an upgrade, the text that made a function still replaces it and drops it.

EARLIER names a build of the last release (69d893fa), which stored `view.column%TYPE` without its domain.
"""

import os

import _by_hand
from _by_hand import sites
from harness import TIDEPOOL, main, same


def upgraded(of):
    define = f"create or replace function fee(amount {of}) returns int language sql as 'select 1'"
    with sites("bank") as (bank,):
        _by_hand.TIDEPOOL = os.environ["EARLIER"]
        bank.start(nodes=1)
        bank.connect().ok(
            f"create domain eur as numeric(12, 2); create table accounts (balance eur); create "
            f"view shown as table accounts; {define}"
        )
        bank.stop(*bank.servers())
        _by_hand.TIDEPOOL = TIDEPOOL
        bank.start(init=False, nodes=1)
        bank.cli("upgrade")
        client = bank.connect()
        same("the error of CREATE OR REPLACE", client.query(define)[-1].state, None)
        client.ok(f"drop function if exists fee({of})")
        same("functions left after the DROP", client.one("select count(*) from pg_proc where proname = 'fee'"), "0")


def column_of_a_view():
    upgraded("shown.balance%type")


def control():
    upgraded("accounts.balance%type")


main(column_of_a_view, control)
