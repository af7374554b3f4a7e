"""Once a transaction has spilled, its FOR SHARE is as strong as an update's lock, since an intent has room for one holder.

In PostgreSQL sharers never wait for each other.
"""
from harness import *


def sharer_waits():
    with Cluster(nodes=1) as cluster:
        large, other = cluster.connect(), cluster.connect()
        large.ok('create table accounts(id int primary key); insert into accounts select generate_series(1, 5000)')
        large.ok('create table notes(id int primary key)')
        if not PEER: large.ok("set tidepool.transaction_memory = '64kB'")
        large.ok('begin; insert into notes select generate_series(1, 5000)')
        large.ok('select from accounts for share')
        shared = other.one('select count(*) from (select from accounts for share skip locked) free')
        same('rows that another can share', shared, '5000')


main(sharer_waits)
