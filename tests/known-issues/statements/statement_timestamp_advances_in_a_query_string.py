"""Each statement of a query string has a `statement_timestamp()` of its own. In PostgreSQL all have the time at which the string came.

Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *


def times_differ():
    with Cluster(nodes=1) as cluster:
        first, _, second, _, begun = cluster.connect().query(
            'select statement_timestamp(); select pg_sleep(0.01); select statement_timestamp(); commit; select now()')
        same('the later times', [second.rows, begun.rows], [first.rows] * 2)


main(times_differ)
