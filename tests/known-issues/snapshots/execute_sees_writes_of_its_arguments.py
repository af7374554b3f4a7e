"""The statement that EXECUTE runs sees what the functions in its arguments wrote. In PostgreSQL its snapshot is from before them.

Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *


def argument_writes_a_row():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok("""create table t (id int primary key, n int); insert into t values (1, 0);
                     create function bump() returns int language sql as $$ update t set n = n + 1 returning n $$;
                     prepare show (int) as select $1, n from t""")
        same('the argument and the row', client.ok('execute show (bump())'), [('1', '0')])


main(argument_writes_a_row)
