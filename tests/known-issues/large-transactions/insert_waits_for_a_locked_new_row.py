"""An INSERT waits for a mere lock on its key, if a large transaction inserted the row and the lock came before the sweep.

PostgreSQL gives 23505 at once, as tidepool does for any other row.
"""
from harness import *


def duplicate_waits():
    with Cluster(nodes=1) as cluster:
        large, other = cluster.connect(), cluster.connect()
        large.ok('create table accounts(id int primary key)')
        if not PEER: large.ok("set tidepool.transaction_memory = '64kB'")
        other.ok("set lock_timeout = '2s'")
        # The lock races with the sweep, which comes to the last row last.
        for last in range(50000, 300000, 50000):
            large.ok(f'begin; insert into accounts select generate_series({last - 49999}, {last}) on conflict do nothing')
            large.ok(f'commit; begin; select from accounts where id = {last} for update')
            if not same('the error', other.query(f'insert into accounts values ({last})')[-1].state, '23505'): return
            large.ok('commit')


main(duplicate_waits)
