"""A query that locks rows by their keys, and is read with a fetch size, returns a row that was inserted after its
client had its first row.

The query has two parts, each of which locks one row by its primary key. The client fetches one row. Another session
then inserts the key of the
second part, and commits. The next fetch returns and locks that row. In PostgreSQL the query's snapshot is older
than its first row, so it finds nothing.

Promise: Q1; "a statement has one snapshot", which it takes "before it gives its caller a row"
(crates/sql/query/src/plan/moment.rs).

Cause (read): `Session::run_portal` opens a portal whose Execute follows its Bind without `Execution::start`.
`Operators::stream` (crates/sql/query/src/execute/mod.rs) then calls
`prepare_to_wait`, which takes no snapshot if the plan reads only rows that it locks. `mind_later_parts` guards
against a wait for a lock, but not against a wait for the client.

Should: later fetches show no row that was committed after the first row was sent.
"""

from _extended import SYNC, answers, bind, execute, parse, run
from harness import Cluster, main, same

BOTH = """with a as (select id from holds where id = 1 for update), b as (select id from holds where id = 2 for update)
          select * from a union all select * from b"""
HEADED = "select 0 union all select * from (select id from holds where id = 2 for share) h"


def check(sql, first, is_declared=False):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        client, other = cluster.connect(0), cluster.connect(1)
        client.ok("create table holds (id int primary key); insert into holds values (1)")
        client.ok("begin")
        opening = run("declare p cursor for " + sql) if is_declared else parse("", sql) + bind("", [], "p")
        rows = answers(client, opening + execute("p", 1) + SYNC)
        other.ok("insert into holds values (2)")
        rows += answers(client, execute("p") + SYNC)
        same("the rows", [it for it in rows if isinstance(it, tuple)], [(first,)])


def two_parts():
    check(BOTH, "1")


def heading_first():
    check(HEADED, "0")


def control():
    check(BOTH, "1", is_declared=True)


main(two_parts, heading_first, control)
