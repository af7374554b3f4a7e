"""SERIALIZABLE does not count what a constraint's check has found as read, if the write is then undone by a savepoint or a handler.

So two transactions commit though each has missed what the other did. PostgreSQL 15 commits both too.
"""
from harness import *

SERIALIZABLE = 'begin isolation level serializable'


def caught_duplicate():
    with Cluster(nodes=2) as cluster:
        first, second = cluster.connect(), cluster.connect(1)
        first.ok('create table keys(id int primary key); insert into keys values (1); create table refusals(id int primary key)')
        first.ok(f'{SERIALIZABLE}; savepoint attempt')
        assert first.query('insert into keys values (1)')[-1].state == '23505'
        first.ok('rollback to attempt')
        second.ok(f'{SERIALIZABLE}; delete from keys where not exists (select from refusals where id = 1); commit')
        same('the later commit', first.query('insert into refusals values (1); commit')[-1].state, '40001')


main(caught_duplicate)
