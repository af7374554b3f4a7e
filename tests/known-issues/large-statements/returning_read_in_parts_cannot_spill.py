"""A write whose RETURNING has over 64 MB fails with 53200 if a PL/pgSQL loop reads it, or a driver with a fetch
size.

The same statement succeeds if its rows are all fetched at once. So the error's hint, "Read it in parts", names the
very
thing that causes it. It takes one session, default settings and no fault, and is no race.

Promises: Q1, L1. docs/compatibility.md says that rows spill beyond `work_mem`, and crates/sql/query/README.md that
RETURNING does.
docs/connections.md limits only SCROLL and WITH HOLD cursors, and functions that return sets.

Cause (read): `Session::open` (session/src/cursor.rs) runs a write to its end into `StoredRows`, which has no file.
The executor has
the same rows on a `Shelf`, which spills.

Should: PostgreSQL's rows.
"""

import struct

from harness import Cluster, expect, main, same
from pgwire import msg, z

ARCHIVE = "delete from letters returning id, body"


def with_letters(rows, work):
    with Cluster(flags=["--threads", 2]) as cluster:
        client = cluster.connect(timeout=200)
        client.ok(f"""create table letters (id int primary key, body text);
                      insert into letters select g, repeat('x', 10000) from generate_series(1, {rows}) g""")
        last = work(client)[-1]
        if expect(not last.state, f"it failed: {last}"):
            same("the rows left", client.one("select count(*) from letters"), "0")


def in_a_loop(rows=8000):
    with_letters(
        rows,
        lambda client: client.query(f"do $$ declare r record; begin for r in {ARCHIVE} loop null; end loop; end $$"),
    )


def with_a_fetch_size(rows=8000):
    def work(client):
        def execute(most):
            return msg(b"E", b"\0" + struct.pack("!i", most))

        client.send(
            msg(b"P", b"\0" + z(ARCHIVE) + b"\0\0")
            + msg(b"B", b"\0" * 8)
            + execute(1000) * (rows // 1000 + 1)
            + msg(b"S")
        )
        return client.collect()

    with_letters(rows, work)


def control():
    with_letters(8000, lambda client: client.pipeline([ARCHIVE]))
    in_a_loop(5000)
    with_a_fetch_size(5000)


main(in_a_loop, with_a_fetch_size, control)
