"""An INSERT of a key that a large transaction has only locked waits for that transaction before it fails.

PostgreSQL gives 23505 at once, as tidepool does if the holder is small.
"""
from harness import *


def duplicate_waits():
    with Cluster(nodes=1) as cluster:
        large, other = cluster.connect(), cluster.connect()
        large.ok('create table accounts(id int primary key); insert into accounts select generate_series(1, 5000)')
        large.ok('create table notes(id int primary key)')
        if not PEER: large.ok("set tidepool.transaction_memory = '64kB'")
        large.ok('begin; insert into notes select generate_series(1, 5000)')
        large.ok('select from accounts for update')
        other.ok("set lock_timeout = '2s'")
        try: other.ok('insert into accounts values (2500)')
        except SqlError as error: same('the error', error.state, '23505')


main(duplicate_waits)
