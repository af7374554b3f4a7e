"""A statement inserts a key that another transaction has just deleted, and then draws a lower value than that one did.

After four draws in a row a statement asks for several values at once. Finding a key free doesn't make it give back the spare ones, or no
INSERT of many rows could draw ahead.
"""
from harness import *

SCHEMA = """
create table slots (id int primary key); insert into slots values (1);
create sequence ids;
create function take_slot() returns bigint language plpgsql as $$
begin
    for i in 1..5 loop perform nextval('ids'); end loop;
    insert into slots values (1);
    return nextval('ids');
end $$"""


def after_a_delete():
    with Cluster(nodes=1) as cluster:
        client, holder = cluster.connect(), cluster.connect()
        client.ok(SCHEMA)
        holder.ok('begin; delete from slots')
        client.start('select take_slot()')
        while int(holder.one("select count(*) from pg_locks where not granted")) == 0: time.sleep(0.05)
        theirs = int(holder.one("select nextval('ids')"))
        holder.ok('commit')
        ours = int(client.collect()[0].rows[0][0])
        expect(ours > theirs, f'the first holder of the key drew {theirs}, and the second {ours}')


main(after_a_delete)
