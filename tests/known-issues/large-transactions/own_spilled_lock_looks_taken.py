"""A large transaction's NOWAIT fails on a row that it has locked itself, if another is asking for that row just then.

In PostgreSQL a lock that one holds is always granted again.
"""
import threading
from harness import *


def own_row_is_refused():
    with Cluster(nodes=2) as cluster:
        large, worker, is_over = cluster.connect(), cluster.connect(1), threading.Event()
        large.ok('create table accounts(id int primary key); insert into accounts select generate_series(1, 2000)')
        large.ok('create table notes(id int primary key)')
        if not PEER: large.ok("set tidepool.transaction_memory = '16kB'")
        large.ok('begin; insert into notes select generate_series(1, 5000) on conflict do nothing')
        large.ok('select from accounts for update')

        def look_for_work():
            while not is_over.is_set(): worker.ok('select from accounts order by id limit 100 for update skip locked')
        thread = threading.Thread(target=look_for_work)
        thread.start()
        try:
            for _ in range(200):
                if not same('the error', large.query('select from accounts for update nowait')[-1].state, None): break
        finally:
            is_over.set()
            thread.join()


main(own_row_is_refused)
