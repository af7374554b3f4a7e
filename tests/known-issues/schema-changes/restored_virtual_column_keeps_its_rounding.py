"""A virtual column that was restored from a dump keeps its old rounding after ALTER TYPE.

Cause: the dump calls it STORED (journal/bugs/virtual-column-kept-its-rounding.md).

Should: equal amounts have equal fees.
"""

from _dump import restored
from harness import Cluster, main, same


def run(connect):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok("""create table payments (id int primary key, amount numeric,
                fee numeric(10, 1) generated always as (amount * 0.01) virtual);
            insert into payments values (1, 75)""")
        client = connect(cluster)
        client.ok("alter table payments alter fee type numeric(10, 2); insert into payments values (2, 75)")
        same("the fees", client.ok("select fee from payments order by id"), [("0.75",), ("0.75",)])


def from_a_dump():
    run(restored)


def control():
    run(Cluster.connect)


main(from_a_dump, control)
