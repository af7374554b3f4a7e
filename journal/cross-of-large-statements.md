# Crossing the features of a large write

**The problem.** Each of the 22 bugs of large statements in `69d893fa` needed two features at once, and the tests varied one.

**The choice.** [A cross](../crates/testing/differential/cross/README.md) of lists, and no grammar. A grammar seldom puts a given write on a given table at a given size,
and can't say which pairs it has missed. A cell costs 0.3 to 1.5 s of a core, most of it to make its tables, so the full product was out of reach.
Every write meets every table once, at 2,400 rows. Each threshold takes a diagonal of those pairs.

Only tidepool is kept in mid-write. PostgreSQL plays both serial orders, since the two take a partition's lock at different times.

**On `69d893fa`** it finds both losses. `update of a column list / keyed` reports all its rows and leaves most unchanged.
`copy / ranges / truncate of a partition` keeps 2,601 to 2,851 of 3,750 rows, in 3 cells of 8, and `tidepool check` fails in 6 of 8 with a new index.

**What failed.** The first version missed the second loss in all its cells. That needs nodes whose counters of catalogs agree. A new cluster for each cell was not enough:
a CREATE SCHEMA, or a slot that was made before the tables, hid it. Those cells now use `public`. So the cross was tuned to that bug, and may miss others that need such a coincidence.

**What it found afterwards:** [a COPY that fails beside DDL](bugs/copy-lets-waiting-ddl-in.md), and [a partition's deferrable key](bugs/partitions-deferrable-key-is-an-arbiter.md).

**What it leaves out.** Faults, and the thresholds of queries' operators and of the planner. A size in bytes lies some 10 to 50% from its threshold, and nothing checks that it took the other way.
