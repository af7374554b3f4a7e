"""Deferred triggers that swap two keys of a deferred UNIQUE constraint get 23505."""

from harness import Cluster, main, same


def run(rows):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok("""create table list (id int primary key, place int unique initially deferred, sql text);
            create function run() returns trigger language plpgsql as 'begin execute new.sql; return null; end';
            create constraint trigger renumber after insert on list initially deferred for each row execute \
function run()""")
        same("the error", client.query(f"insert into list values {rows}")[-1].state, None)


def taken_by_a_trigger():
    run("(1, 1, 'update list set place = 2 where id = 1'), (2, 2, 'update list set place = 1 where id = 2')")


def control():
    run("(1, 1, 'update list set place = id'), (2, 1, 'select')")


main(taken_by_a_trigger, control)
