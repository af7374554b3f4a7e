"""The wait for an UPDATE's row lock counts against the `statement_timeout` of a later statement that was sent with it.

The UPDATE only assumes its lock. The wait comes when the assumption is verified, and by then another statement's time is running.
"""
from harness import *


def two_statements_that_each_fit():
    with Cluster(nodes=1) as cluster:
        client, holder = cluster.connect(), cluster.connect()
        client.ok('create table accounts (id int primary key, balance int); insert into accounts values (1, 0)')
        client.ok("set statement_timeout = '4s'")
        holder.ok('begin; select from accounts where id = 1 for update')
        client.start('update accounts set balance = balance + 1 where id = 1; select pg_sleep(3)')
        time.sleep(3)
        holder.ok('commit')
        same('the errors', [it.state for it in client.collect() if it.state], [])


main(two_statements_that_each_fit)
