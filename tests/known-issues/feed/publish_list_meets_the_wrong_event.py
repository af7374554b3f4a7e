"""The feed turns one kind of change into another, and only then applies a publication's `publish` list. Committed
inserts and updates never arrive, or rows are doubled.

An archive subscribes with `publish = 'insert'` or `'insert, update'`, so that it keeps what the ledger deletes. All
of these are small transactions:
- A row is deleted and another inserted under its key. That becomes an UPDATE, so an archive of inserts never gets
  the new row. There is no error.
- One row gets a new primary key, and another is inserted. The UPDATE becomes a DELETE and an INSERT, and the DELETE
  is left out. The archive has the account twice.
- Two rows swap a unique value. One becomes a DELETE and an INSERT, and the DELETE is left out. The subscriber meets
  a duplicate, and stops for good.
- A row is updated and then deleted. Only the DELETE is left, and that is left out. The archive keeps the state from
  before the update.

Promise: a slot loses nothing, and "a publication may also ... have `publish`" (docs/change-feed.md). That page
states the net change, and the DELETE and INSERT of a swap.
It does not say that they make `publish` lose rows. For a new primary key it states the split only for transactions
over `tidepool.transaction_memory`.

Cause (read): `find_changes`, `join_moves` and `add_changes` in crates/sql/feed/src/capture/window.rs keep only the
kind that results. `Shown::filtered` (decode/shown.rs) goes by that.

Should: what a statement inserted or updated reaches a consumer that has asked for inserts or updates, and an UPDATE
leaves no second row. Or such a list gets 0A000.
"""

from _subscriber import replicate
from harness import main, same
from pgwire import SqlError

ROWS = "; insert into accounts values (1, 1, 100), (2, 2, 200)"
SCHEMA = "create table accounts (id int primary key, place int unique, balance int)" + ROWS
LOG = "create table accounts (id int, place int, balance int)"
REPLACE = "delete from accounts where id = 1; insert into accounts values (1, 5, 500)"
RENUMBER = "update accounts set id = 10, place = 10 where id = 1; insert into accounts values (3, 3, 300)"
SWAP = (
    "update accounts set place = null where id = 1; update accounts set place = 1 where id = 2; "
    "update accounts set place = 2 where id = 1"
)


def check(events, transaction, wanted, there=None):
    try:
        got = replicate(SCHEMA, transaction, "table accounts order by id", f"with (publish = '{events}')", there)
    except SqlError as error:
        if error.state == "0A000":
            return
        raise
    same(f"the archive of {events}", got, [tuple(map(str, row)) for row in wanted])


def insert_after_a_delete_is_lost():
    check("insert", REPLACE, [(1, 5, 500)], LOG)


def renumbered_account_is_doubled():
    check("insert, update", RENUMBER, [(2, 2, 200), (3, 3, 300), (10, 10, 100)])


def swap_stops_the_archive():
    check("insert, update", SWAP, [(1, 2, 100), (2, 1, 200)])


def last_update_is_lost():
    check(
        "insert, update",
        "update accounts set balance = 0 where id = 1; delete from accounts where id = 1",
        [(1, 1, 0), (2, 2, 200)],
    )


def control():
    check("insert, update, delete", SWAP, [(1, 2, 100), (2, 1, 200)])
    check("insert", "delete from accounts where id = 1; insert into accounts values (3, 5, 500)", [(3, 5, 500)], LOG)


main(insert_after_a_delete_is_lost, renumbered_account_is_doubled, swap_stops_the_archive, last_update_is_lost, control)
