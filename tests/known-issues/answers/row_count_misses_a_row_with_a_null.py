"""After PL/pgSQL's `x := column FROM table`, ROW_COUNT is 0 if the row that it found has a NULL there.

The expression runs as a scalar subquery, which can't tell that from no row (session/src/routine/frame.rs).
"""

from harness import Cluster, main, same


def counted(value):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(f"""create table t as select {value}::int as v;
            create function f() returns int language plpgsql as
            $$declare n int; begin n := v from t; get diagnostics n = row_count; return n; end$$""")
        same("ROW_COUNT", client.one("select f()"), "1")


def null():
    counted("null")


def control():
    counted(5)


main(null, control)
