"""Some oddities of PostgreSQL give another answer here.

Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *

SETUP = """
    create table t(id int primary key, n int); insert into t values (1, 0), (2, 0);
    create function counted() returns int language plpgsql as
        $$ declare c int; begin update t set n = 0; c := (select 7); get diagnostics c = row_count; return c; end $$;
    create function bump(k int) returns int language sql as 'update t set n = n + 1 where id = k returning n';
    create function days() returns interval language plpgsql as $$ declare d interval day := '3'; begin return d; end $$"""


def answers_differ():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SETUP)
        answers = [client.one('select counted()'), client.ok('select bump(id) from t for update'), client.one('select days()')]
        same('the answers', answers, ['1', [], '00:00:00'])


def first_reading_outlives_an_alteration():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok("""create table t as select 1 as id;
            create function due() returns int language plpgsql as
                $$ begin return (select extract(month from date '01/02/2030') from t); end $$""")
        client.ok('select due()')
        client.ok("set datestyle = 'iso, dmy'")
        client.ok('alter table t add note text')
        same('the month', client.one('select due()'), '2')


main(answers_differ, first_reading_outlives_an_alteration)
