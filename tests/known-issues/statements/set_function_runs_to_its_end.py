"""In a select list, a function in SQL that returns a set makes all its rows, though a LIMIT wants one. PostgreSQL makes one.

Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *


def limit_stops_nothing():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok("""create sequence numbers;
                     create function draws() returns setof bigint language sql as $$ select nextval('numbers') from generate_series(1, 5) $$""")
        if client.query('select draws() limit 1')[-1].state != '0A000': same('values drawn', client.one('select lastval()'), '1')


main(limit_stops_nothing)
