"""`pg_blocking_pids` gives an empty list for a session that waits for a large prepared transaction, if the wait
began before the PREPARE.

The wait itself is right. But an operator who looks for blocked sessions finds none, and nothing points to
`pg_prepared_xacts`.

Promise: docs/two-phase-commit.md: "`pg_blocking_pids` names the blocker as 0".

Cause (read; the control agrees): the stand-in for an intent keeps the name of the transaction that has since been
prepared, for as long as anyone waits
(`Writers::lock` in crates/compute/cache/src/intents/mod.rs). `RowLocks::pledge` renames no stand-in, and no session
has that name any more.

Should: {0}.
"""

import time

from harness import Cluster, main, same


def wait_for(rows):
    with Cluster() as cluster:
        holder, waiter, operator = cluster.connect(), cluster.connect(1), cluster.connect(2)
        holder.ok(
            "create table accounts (id int primary key, balance int); insert into accounts "
            "select generate_series(1, 5000), 100"
        )
        holder.ok(f"begin; update accounts set balance = balance * 2 where id <= {rows}")
        pid = waiter.one("select pg_backend_pid()")
        waiter.start("delete from accounts where id = 7")
        time.sleep(1)
        holder.ok("prepare transaction 'interest'")
        time.sleep(2)
        same("the waiter's blockers", operator.one(f"select pg_blocking_pids({pid})"), "{0}")
        operator.ok("rollback prepared 'interest'")
        waiter.collect()


def large():
    wait_for(5000)


def control():
    wait_for(10)


main(large, control)
