"""A LEFT JOIN to a partitioned table loses rows after `ALTER TABLE ONLY ... ADD PRIMARY KEY`, while a partition
still has duplicates.

That statement is the first step of giving a large partitioned table a key without stopping its writers. The key is
not valid, and
not enforced, until each partition's index is attached. In between, `count(*)` and `sum` over the join are too
small, unless the
query also reads a column of the partitioned table.

Promise broken: Q1 (PostgreSQL's answer).

Cause (read; the control shows that the key decides): `is_needless` in crates/sql/query/src/plan/prune.rs drops a
left join by
`table.primary_key` alone. It leaves out partitioned tables only for their other unique indexes.

Should: only a key that holds in every partition may remove a join.
"""

from _ask import ask
from harness import main

SCHEMA = """
create table orders (id int primary key, amount int);
insert into orders values (1, 10), (2, 20);
create table payments (order_id int not null, note text) partition by range (order_id);
create table payments_1 partition of payments for values from (0) to (100);
"""
ROWS = "insert into payments values (1, 'first'), (1, 'second');"
KEY = "alter table only payments add primary key (order_id);"
QUESTION = ("select count(*), sum(amount) from orders left join payments on order_id = id", [(3, 40)])


def duplicates_from_before():
    ask(SCHEMA + ROWS + KEY, QUESTION)


def duplicates_from_after():
    ask(SCHEMA + KEY + ROWS, QUESTION)


def control():
    ask(SCHEMA + ROWS, QUESTION)


main(duplicates_from_before, duplicates_from_after, control)
