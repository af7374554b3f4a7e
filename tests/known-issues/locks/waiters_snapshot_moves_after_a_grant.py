"""A SELECT whose function waits for a row shows later commits, if a GRANT or a third node's death comes meanwhile.

Cause (read): the premise about the schema fails after the wait. The second run keeps the locks, but takes a new
snapshot (txn/src/transaction/inheritance.rs).

Should: show the balance of the statement's start.
"""

import time

from harness import Cluster, main, same


def run(ddl, kills=False):
    with Cluster(cache_mib=64) as cluster:
        admin, holder, waiter = cluster.connect(0), cluster.connect(0), cluster.connect(1)
        admin.ok("""create table accounts (id int primary key, balance int);
            insert into accounts values (1, 100), (2, 100);
            create function credit(x int) returns text language plpgsql
            as $$begin update accounts set balance = balance + 5 where id = x; return 'ok'; end$$""")
        holder.ok("begin; update accounts set balance = balance + 1")
        pid = waiter.one("select pg_backend_pid()")
        waiter.start("select balance, credit(1) from accounts where id = 2")
        while admin.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.05)
        if ddl:
            admin.ok(ddl)
        if kills:
            cluster.kill("node2")
            time.sleep(1)
        holder.ok("commit")
        same("the waiting statement", waiter.collect()[-1].rows, [("100", "ok")])


def grant():
    run("grant select on accounts to public")


def death():
    run(None, kills=True)


def control():
    run(None)


main(grant, death, control)
