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


def partition_is_detached():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok("""create table t(id int) partition by range (id); create table part partition of t default;
            create function pass() returns trigger language plpgsql as $$ begin return null; end $$;
            create constraint trigger later after insert on t initially deferred for each row execute function pass()""")
        client.ok('begin; insert into t values (1)')
        same('the error', client.query('alter table t detach partition part')[-1].state, None)


main(parent_is_altered, partition_is_detached)
