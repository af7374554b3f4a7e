"""In RETURNING, `old.tableoid` and `new.tableoid` of a partitioned table give the parent, and not the partition.
Plain `tableoid` is right.

So `old.tableoid <> new.tableoid`, which tells whether a row has moved, is always false, and a job that notes where
it archived or deleted rows notes the wrong table.

Promise: "PostgreSQL's answer and SQLSTATE, or 0A000" (docs/compatibility.md), and `RETURNING old` and `new`
(docs/newer-sql.md). It needs PostgreSQL 18 as a peer.

Cause (read): `find_table_oid` in crates/sql/query/src/bind/scope.rs finds the partition's slot by the item's
`presence`. `add_old_and_new` (bind/returning.rs) gives those
two items another `presence`, so it falls back to the constant. `note_aftermath` (execute/modify.rs) keeps no old
partition either.

Should: the partition that held, or now holds, the row. Or 0A000.
"""

from _answers import ask
from harness import main

SCHEMA = """
create table orders (id int, state text) partition by list (state);
create table pending partition of orders for values in ('pending');
create table paid partition of orders for values in ('paid');
insert into orders values (1, 'pending')"""
BOTH = "returning old.tableoid::regclass, new.tableoid::regclass"


def check(*questions):
    ask(SCHEMA, *questions, may_refuse=True)


def update():
    check((f"update orders set state = 'paid' {BOTH}, old.tableoid <> new.tableoid", [("pending", "paid", "t")]))


def insert():
    check((f"insert into orders values (2, 'paid') {BOTH}", [(None, "paid")]))


def delete():
    check((f"delete from orders {BOTH}", [("pending", None)]))


def merge():
    check(
        (
            f"""merge into orders using (values (1), (2)) news (id) on orders.id = news.id
               when matched then update set state = 'paid' when not matched then insert values (news.id, \
'pending') {BOTH}""",
            [("pending", "paid"), (None, "pending")],
        )
    )


def control():
    check(
        (f"update pending set id = 5 {BOTH}", [("pending", "pending")]),
        ("update orders set state = 'paid' returning tableoid::regclass", [("paid",)]),
    )


main(update, insert, delete, merge, control)
