"""A driver's lookup of a parameter's type should take milliseconds, also in a database with several hundred tables or
partitions.

The first time that a connection of asyncpg meets an array, an enum or a composite type, it asks the catalogs about
it. Its query lists the fields of every row type by a correlated subquery on pg_attribute. Here the time of such a
query grows with the square of the number of tables: `SELECT $1::int[]` took 1.6 s with 100 tables of 50 columns,
4.5 s with 200, and 123 s with 1,000 (asyncpg's own test `test_introspection_on_large_db`, which allows 0.25 s).
PostgreSQL 18 takes 0.02 s with 200. Each new connection of a pool pays that, on the node's thread. Release 0.5 does
the same. The query below is a small one of the same shape.

Promise: `pg_catalog` has what drivers and ORMs read (docs/compatibility.md).

Cause (the plan is shown by EXPLAIN ANALYZE; the code was read): `Virtual::compute` in
crates/sql/query/src/execute/sources.rs takes all rows of a catalog each time that its scan is started, and takes no
key. So each run of the subquery passes over all of pg_attribute and pg_class.
"""

import time

from harness import Cluster, expect, main, same

COLUMNS = ", ".join(f"c{i} text" for i in range(30))
LOOKUP = """select count(*), sum(cardinality(fields)) from (
  select (select array_agg(a.atttypid order by a.attnum) from pg_attribute a join pg_class c on c.oid = a.attrelid
          where c.reltype = t.oid and a.attnum > 0 and not a.attisdropped) as fields
  from pg_type t where t.typtype = 'c' and t.typnamespace = 'public'::regnamespace offset 0) as types"""


def look_up(count, definition, parent=""):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect(timeout=100)
        client.ok(f"create table entries ({COLUMNS}) {parent}")
        for first in range(0, count, 50):
            client.ok(";".join(definition.format(n=n) for n in range(first, min(count, first + 50))))
        client.ok("set statement_timeout = '20s'")
        client.ok("select count(*) from pg_attribute")
        start = time.time()
        client.ok("select count(*) from pg_attribute a join pg_class c on c.oid = a.attrelid")
        once = time.time() - start
        start = time.time()
        answer = client.query(LOOKUP)[-1]
        took = time.time() - start
        print(f"{count + 1} tables: the lookup took {took:.2f} s, and one pass over the same catalogs {once:.3f} s")
        if expect(
            not answer.state and took < max(2, 100 * once),
            f"the fields of {count + 1} row types took {took:.1f} s: {answer}",
        ):
            same("types and fields", list(answer.rows[0]), [str(count + 1), str(30 * (count + 1))])


def tables():
    look_up(1000, f"create table t{{n}} ({COLUMNS})")


def daily_partitions():
    look_up(1000, "create table day{n} partition of entries for values in ('{n}')", "partition by list (c0)")


def control():
    look_up(10, f"create table t{{n}} ({COLUMNS})")


main(tables, daily_partitions, control)
