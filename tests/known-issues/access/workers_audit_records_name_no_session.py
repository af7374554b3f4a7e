"""What a function reads in a parallel query is audited in other nodes' logs, with no client, pid 0, and repeated
numbers.

What a user sees: a clerk runs a report over 100,000 rows that calls a PARALLEL SAFE function, which reads a watched
column.
The query gets workers by default. Their records lie in the logs of all nodes, have no `client`, say `pid=0`, and
each worker
numbers them from statement 1 on. If the read is an expression such as `RETURN (SELECT ...)`, the statement's text
is empty too.
Behind a shared login nothing tells who read the column. An auditor who reads the client's node, as the manual says,
misses reads.

Promise: A9; docs/audit-trail.md: "Each is one line in the log of the client's node", with the client, its pid and
the text.

Cause (read): `Session::of_worker` in crates/sql/session/src/assist.rs makes a login with no address and process id
0, and an
empty trail. `write_line` in audit/trail.rs writes to the worker's own log.

Should: every record is in the log of the client's node, and names the client's session. Giving an audited session's
functions
no workers would do.
"""

import re

from harness import PASSWORD, Cluster, expect, main


def attempt(body, setting=""):
    with Cluster(nodes=2, flags=["--threads", 2]) as cluster:
        admin = cluster.connect()
        admin.ok(f"""create user clerk password '{PASSWORD}'; create role auditor;
            create table cards (id int primary key, pin text); insert into cards values (1, '4711');
            create table payments as select id from generate_series(1, 100000) id;
            create function pin_of(k int) returns text stable parallel safe language plpgsql as
                $$declare p text; begin if k % 5000 <> 1 then return null; end if; {body} end$$;
            grant select on cards, payments to clerk; grant select (pin) on cards to auditor;
            alter database tidepool set pgaudit.role = auditor""")
        admin.ok("analyze payments")
        clerk = cluster.connect(0, "clerk")
        pid = clerk.one(setting + "select pg_backend_pid()")
        assert clerk.one("select max(pin_of(id)) from payments") == "4711"
        own, other = (
            [it for it in cluster.log(node).splitlines() if "AUDIT: OBJECT" in it] for node in ["node0", "node1"]
        )
        expect(len(own) >= 20, f"the client's node has {len(own)} of 20 records, and the other node {len(other)}")
        nameless = [it for it in own + other if f"pid={pid} " not in it or "client=" not in it]
        expect(not nameless, f"{len(nameless)} records name no session, such as: {nameless and nameless[0]}")
        textless = [it for it in own + other if re.search(r"public\.cards,,", it)]
        expect(not textless, f"{len(textless)} records have no statement")


STATEMENT, EXPRESSION = (
    "select pin into p from cards where id = k; return p;",
    "return (select pin from cards where id = k);",
)


def statement():
    attempt(STATEMENT)


def expression():
    attempt(EXPRESSION)


def control():
    attempt(EXPRESSION, "set max_parallel_workers = 0; ")


main(statement, expression, control)
