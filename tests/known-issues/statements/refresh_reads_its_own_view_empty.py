"""A materialized view that reads itself, to keep its earlier rows, finds none while it is refreshed, and so loses them.

PostgreSQL runs the query against the old rows. Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *

SETUP = """
    create table today(id int); insert into today values (1);
    create view earlier as select 0 as id where false;
    create materialized view history as select id from today union select id from earlier;
    create or replace view earlier as select id from history"""


def earlier_rows_are_kept():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SETUP)
        client.ok('update today set id = 2')
        client.ok('refresh materialized view history')
        same('the history', client.ok('select id from history order by id'), [('1',), ('2',)])


main(earlier_rows_are_kept)
