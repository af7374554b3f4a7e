"""An IMMUTABLE function that reads a table sees what was committed while its statement waited.

Cause: no snapshot is taken ahead for such a function (journal/other-banks.md).

Should: the fee is the one from when the UPDATE began.
"""

import time

from harness import Cluster, main, same


def run(volatility):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(), cluster.connect()
        a.ok(f"""create table fees (kind int primary key, fee int); insert into fees values (1, 10);
            create table accounts (id int primary key, kind int, fee int); insert into accounts values (1, 1, 0);
            create function fee_of(int) returns int {volatility} language plpgsql as
                'begin return (select fee from fees where kind = $1); end'""")
        a.ok("begin; update accounts set fee = 1 where id = 1")
        b.start("update accounts set fee = fee_of(kind) where id = 1 returning fee")
        time.sleep(1)
        a.ok("update fees set fee = 20; commit")
        same("the fee", b.collect()[-1].rows, [("10",)])


def immutable():
    run("immutable")


def control():
    run("stable")


main(immutable, control)
