"""Three details of definitions give another answer here. Breaks "PostgreSQL's answer and SQLSTATE, or 0A000"."""
from harness import *


def answers(what, setup, query, wanted):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok('begin')
        client.ok(setup)
        same(what, client.one(query), wanted)
        client.ok('rollback')


def settings_of_a_role():
    answers('rolconfig', "create role clerk; alter role clerk set work_mem = '7MB'",
            "select rolconfig from pg_roles where rolname = 'clerk'", '{work_mem=7MB}')


def schema_of_an_identity_sequence():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok('create schema other')
        client.query('create table t(id int generated always as identity (sequence name other.ids))')
        same('the sequence in public', client.one("select to_regclass('public.ids')"), None)


def function_reads_the_new_table():
    answers('the counts', """
        create function so_far() returns int language plpgsql as 'begin return (select count(*) from made); end';
        create table made as select so_far() as n from generate_series(1, 3)""",
            'select array_agg(n order by n) from made', '{0,1,2}')


main(settings_of_a_role, schema_of_an_identity_sequence, function_reads_the_new_table)
