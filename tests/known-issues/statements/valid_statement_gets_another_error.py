"""Some unusual valid statements fail with an error other than 0A000. `scripts/replay-regression` lists about a hundred.

Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *


def other_errors():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok('create table base(n int); create table derived() inherits (base)')
        for statement in ('select derived::base from derived', 'select n(b) from base b', "select '(0,0)(0,100)'::box"):
            state = client.query(statement)[-1].state
            expect(state in (None, '0A000'), f'{statement}: {state}')


main(other_errors)
