"""DELETE computes a row's index entries again. If a function that says IMMUTABLE now answers otherwise, the entry stays.

PostgreSQL's entries go with their row, whatever the function says. Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *

SETUP = """
    set timezone = 'UTC';
    create function day_of(timestamptz) returns date immutable language plpgsql as 'begin return $1::date; end';
    create table closings(id int primary key, at timestamptz, total int);
    create unique index on closings(day_of(at));
    create index on closings(total, at) where day_of(at) <= '2030-01-01';
    insert into closings select n, timestamptz '2030-01-01 23:00' - n * interval '2 days', n from generate_series(0, 3000) n;
    analyze closings"""


def entry_goes_with_its_row():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SETUP)
        client.ok("set timezone = 'Asia/Tokyo'; delete from closings where id = 0; set timezone = 'UTC'")
        same('the deleted row', client.ok("select total from closings where day_of(at) <= '2030-01-01' and total = 0"), [])
        same('inserting its day again', client.query("insert into closings values (-1, '2030-01-01')")[-1].state, None)


main(entry_goes_with_its_row)
