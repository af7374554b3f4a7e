"""Some unusual valid statements fail with an error other than 0A000. `scripts/replay-regression` lists ninety.

Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *


def other_errors():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok('create table parent(n int constraint positive check (n > 0)) partition by list (n); create table excluded(n int primary key)')
        client.ok("create table calls(n int); create unique index on calls (n) where n > 0; create function positive(int) returns bool immutable return $1 > 0")
        for statement in ('create table part partition of parent (constraint positive check (n > 0)) default',
                          'insert into excluded values (1) on conflict (n) do update set n = 2',
                          'insert into calls values (1) on conflict (n) where positive(n) do nothing',
                          'prepare never_run as select 1 / 0'):
            state = client.query(statement)[-1].state
            expect(state in (None, '0A000'), f'{statement}: {state}')


main(other_errors)
