"""A duplicate of a primary or a DEFERRABLE UNIQUE key waits for a transaction that has only locked the other row
FOR NO KEY UPDATE. So the two can deadlock.

Cause: an UPDATE takes the same lock, and the row's owner can't tell them apart (`is_taken` in cache/src/row_locks.rs).

Should: 23505 at once, as in PostgreSQL.
"""

from harness import Cluster, main, same


def duplicate(values: str, mode: str = "no key update") -> None:
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        locker, other = cluster.connect(), cluster.connect()
        locker.ok("create table t (id int primary key, code int unique deferrable); insert into t values (1, 1)")
        locker.ok(f"begin; select from t for {mode}")
        other.ok("set lock_timeout = 2000")
        same(f"the error of {values}", other.query(f"insert into t values {values}")[-1].state, "23505")


def deferrable_key() -> None:
    duplicate("(2, 1)")


def primary_key() -> None:
    duplicate("(1, 2)")


def control() -> None:
    duplicate("(2, 1)", "update")


main(deferrable_key, primary_key, control)
