"""ALTER TABLE of a parent gets 55006 while a child's row awaits its deferred foreign key.

PostgreSQL minds only the events of the table that is altered.
"""
from harness import *


def parent_is_altered():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok('create table parent(id int primary key, n int); insert into parent values (1, 0)')
        client.ok('create table child(id int references parent deferrable initially deferred)')
        client.ok('begin; insert into child values (1)')
        same('the error', client.query('alter table parent alter n type bigint')[-1].state, None)


main(parent_is_altered)
