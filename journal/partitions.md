# Partitions share their parent's slots and its table lock

**Problem.** A bank drops a month of history by dropping a partition, and two applications that we test
with would not migrate without `PARTITION BY`.

Only the chosen design was built. The others were weighed on paper.

| Question | Chosen | The other way, and why not |
|---|---|---|
| Where the rows are | Each partition is an ordinary table | One tree with the partition as a key prefix would make a parent an ordinary table. But DROP would have to delete a range, and ATTACH to copy. |
| Columns | The same positions as the parent | PostgreSQL maps them, on every path that a row takes. With equal positions all partitions' scans fill the parent's slots, and a plan over 1,000 partitions has no more slots than over one. The price: ATTACH rewrites a table that differs in dropped columns, and refuses another order. |
| Table locks | A statement enters only the table that it names; DDL on a partition closes its ancestors too | Entering every partition's lock makes each statement cost as much as there are partitions, however well it prunes. DDL is rare. |
| UPDATE and DELETE | One plan, and a slot that says which partition the row is in | A plan for each partition repeats the statement's joins. PostgreSQL gave that up in version 14. |
| Writing | One writer that takes on each row's layout | A writer for each partition would fire AFTER triggers by partition, not in the order of the rows. |
| When to prune | As each scan starts | Literals become parameters so that plans can be shared, so the planner rarely knows a value. The same code then prunes the inner side of a join. |

**Adding a partition closes nothing that statements enter.** A statement that is under way does not know of
the new partition, and can't have been promised its rows. With a default partition that is not so, since an
insert could put a row there that belongs in the new one.

**Hashes are PostgreSQL's, bit for bit.** Any hash would give the same answers, but `pg_dump` loads each
partition by name, and a row in the wrong one is refused.

**Order.** `ORDER BY id LIMIT 10` merges the partitions' own ordered scans. Reading range partitions one
after another would spare a round trip for each, but does not work beside a default partition.

`testing/differential/scripts/partitions.sql` compares all this with PostgreSQL.
