"""A write that is sent behind a waiting one keeps the privileges and the functions that it found before the wait.

The first write only assumes its lock, so the second has run by the time that the commit waits. In PostgreSQL it begins after the wait.
"""
from harness import *


def function_is_replaced_during_the_wait():
    with Cluster(nodes=1) as cluster:
        client, holder = cluster.connect(), cluster.connect()
        client.ok("""create table accounts (id int primary key, version int); insert into accounts values (1, 0);
                     create table fees (amount int); create function fee() returns int language sql as 'select 1'""")
        holder.ok('begin; select from accounts for update')
        client.start('update accounts set version = version + 1 where id = 1; insert into fees values (fee())')
        while holder.one("select count(*) from pg_locks where not granted") == '0': time.sleep(0.05)
        cluster.connect().ok("create or replace function fee() returns int language sql as 'select 2'")
        holder.ok('commit')
        client.collect()
        same('the fee', client.one('select amount from fees'), '2')


main(function_is_replaced_during_the_wait)
