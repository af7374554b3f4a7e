"""An INSERT that waits for a row takes its snapshot only when a subquery of its ON CONFLICT or RETURNING first reads, after the wait.

Breaks "READ COMMITTED is PostgreSQL's". The documents allow a late snapshot only to a statement that reads no rows but those that it locks.
"""
from harness import *


def subquery_sees_a_later_commit():
    with Cluster(nodes=1) as cluster:
        first, second = cluster.connect(), cluster.connect()
        first.ok('create table t (id int primary key, n int); insert into t values (1, 0), (2, 0)')
        first.ok('begin; update t set n = 1')
        second.start('insert into t values (1, 5) on conflict (id) do update set n = (select n from t where id = 2) returning n')
        while first.one("select count(*) from pg_locks where not granted") == '0': time.sleep(0.05)
        first.ok('commit')
        same('the other row, as the subquery saw it', second.collect()[-1].rows, [('0',)])


main(subquery_sees_a_later_commit)
