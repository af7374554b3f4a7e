"""A cursor with FOR KEY SHARE leaves out a row that another transaction and then its own have updated.

Cause (read): every locking cursor passes over a row that its transaction has rewritten. In this mode PostgreSQL
looks only at the version in the snapshot, which the other transaction replaced.

Should: return that version.
"""

from harness import Cluster, main, same


def fetch_after(own_update: bool) -> None:
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        reader, other = cluster.connect(), cluster.connect()
        reader.ok("create table t (id int primary key, n int); insert into t values (1, 0), (2, 0)")
        reader.ok("begin; declare c cursor for select id from t order by id for key share")
        other.ok("update t set n = n + 1 where id = 2")
        if own_update:
            reader.ok("update t set n = n + 10 where id = 2")
        same("the cursor's rows", reader.ok("fetch all from c"), [("1",), ("2",)])


def updated_by_both() -> None:
    fetch_after(True)


def control() -> None:
    fetch_after(False)


main(updated_by_both, control)
