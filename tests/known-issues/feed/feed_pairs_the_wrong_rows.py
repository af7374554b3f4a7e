"""When a transaction changes primary keys, the feed may join one row's old key to another row's new one. It then
reports an UPDATE that never happened.

A transaction locks accounts 1 and 2 in order, and then renumbers 2 to 20 and 1 to 10. The feed says that 1 became
20, and 2 became 10. A consumer that moves its own data
with the key, as a subscriber does with columns that only it has, gives each account the other's. With REPLICA
IDENTITY FULL an audit sees old balances turn into
other accounts' new ones. A row that is renumbered and then deleted is likewise joined to an unrelated new row. A
copy of just the published columns ends up right.

Promise: "Other systems follow a tidepool database as they would follow PostgreSQL 15", and a row that changes
several times "comes once, with its net change" (docs/change-feed.md).

Cause (read): `join_moves` in crates/sql/feed/src/capture/window.rs. If a table has as many keys that left as keys
that arrived, it zips them in the order of first touch.
Nothing records which went where. (If the counts differ it sends a DELETE and an INSERT, which the manual states
only for large transactions. That passes here.)

Should: an UPDATE's old and new values are of the same row.
"""

import re

from _feed import changes_of
from harness import expect, main

SCHEMA = """
create table accounts (id int primary key, holder text, balance int);
alter table accounts replica identity full;
insert into accounts values (1, 'mill', 100), (2, 'farm', 200)"""


def check(transaction):
    """No statement changes an account's holder, so no UPDATE in the feed may."""
    lines = changes_of(SCHEMA, transaction)
    assert lines, "the feed is empty"
    for line in lines:
        expect(len(set(re.findall(r"holder\[text\]:'(\w+)'", line))) <= 1, f"the feed says: {line}")


RENUMBER = "update accounts set id = 20 where id = 2; update accounts set id = 10 where id = 1"


def rows_are_locked_first():
    check("select from accounts order by id for update; " + RENUMBER)


def one_row_is_updated_first():
    check("update accounts set balance = 0 where id = 1; " + RENUMBER)


def keys_go_by_way_of_others():
    check(
        "update accounts set id = -id; update accounts set id = 20 where id = -2; "
        "update accounts set id = 10 where id = -1"
    )


def closed_account_becomes_a_new_one():
    check(
        "update accounts set id = 10 where id = 1; delete from accounts where id = 10; "
        "insert into accounts values (3, 'inn', 0)"
    )


def control():
    check(RENUMBER)


main(
    rows_are_locked_first, one_row_is_updated_first, keys_go_by_way_of_others, closed_account_becomes_a_new_one, control
)
