"""A statement of several parts, each of which writes one row by its key, takes no snapshot before its first part waits.

So a later part finds a row that was committed during the wait. In PostgreSQL all parts share the snapshot of the start.
"""

import time

from harness import Cluster, main, same


def credit_to_an_account_that_is_opened_meanwhile() -> None:
    with Cluster(nodes=1) as cluster:
        client, holder = cluster.connect(), cluster.connect()
        client.ok("create table accounts (id int primary key, balance int); insert into accounts values (1, 10)")
        holder.ok("begin; update accounts set balance = 20 where id = 1; insert into accounts values (2, 0)")
        client.start(
            "with credit as (update accounts set balance = balance + 5 where id = 2 returning balance) "
            "update accounts set balance = balance - 5 where id = 1 returning balance"
        )
        while holder.one("select count(*) from pg_locks where not granted") == "0":
            time.sleep(0.05)
        holder.ok("commit")
        client.collect()
        same("the new account's balance", client.one("select balance from accounts where id = 2"), "0")


main(credit_to_an_account_that_is_opened_meanwhile)
