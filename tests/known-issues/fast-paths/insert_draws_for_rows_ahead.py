"""An INSERT of several rows draws the values for all of them before it waits for the first one's key.

Breaks "values that are drawn under a row's lock come in the order of its holders": in PostgreSQL the second row's is drawn under the first row's lock.
"""
from harness import *


def second_row_after_a_wait():
    with Cluster(nodes=1) as cluster:
        client, holder = cluster.connect(), cluster.connect()
        client.ok('create table slots (slot int primary key, id serial); insert into slots values (1)')
        holder.ok('begin; delete from slots')
        client.start('insert into slots values (1), (2)')
        while holder.one("select count(*) from pg_locks where not granted") == '0': time.sleep(0.05)
        holder.ok('insert into slots values (3); commit')
        client.collect()
        same('the slots in the order of their ids', client.ok('select slot from slots order by id'), [('1',), ('3',), ('2',)])


main(second_row_after_a_wait)
