"""A load under a deferred foreign key, whose orphans are deleted or repaired before the COMMIT, should commit at once.

That is what deferring a key is for. PostgreSQL skips the check of a row that has since been deleted or updated, and
commits 100,000 rows with 2,500 mended orphans in half a second. Here the COMMIT reads the whole child table once
for each missing parent, and holds all its locks meanwhile: over 100 s for this load, and it grows with both
numbers. The column has no index, as by default.

Promise: deferred foreign keys work as in PostgreSQL (docs/compatibility.md, "What works"), which lists no such
difference.

Cause (read; the control agrees with it): a withdrawn check is still made, by its value. `find_orphan` in
crates/sql/catalog/src/references.rs finds no parent, and calls `Link::children` to see whether any child is left.
Without an index that is a scan of the table. `find_violation` surveys many references in one pass
(`find_childless`), but only for causes other than `ChildWritten`.
"""

import threading
import time

from harness import Cluster, expect, main, same

ROWS, PATIENCE = 100_000, 15


def load(mend, orphan_every=40):
    with Cluster(nodes=2) as cluster:
        c, other = cluster.connect(timeout=120), cluster.connect()
        c.ok("create table accounts (id int primary key); insert into accounts select generate_series(0, 999)")
        c.ok(
            "create table entries (id int primary key, account int references accounts deferrable initially "
            "deferred, amount int)"
        )
        pid = c.one("select pg_backend_pid()")
        c.ok("begin")
        c.ok(
            f"insert into entries select i, case when i % {orphan_every} = 0 then 1000 + i else i % 1000 end, 1 "
            f"from generate_series(1, {ROWS}) i"
        )
        mended = c.query(mend)[-1].tag
        timer = threading.Timer(PATIENCE, lambda: other.query(f"select pg_cancel_backend({pid})"))
        began = time.time()
        timer.start()
        answer = c.query("commit")[-1]
        timer.cancel()
        timer.join()
        print(f"{mended}; the COMMIT gave {answer} after {time.time() - began:.1f} s")
        if expect(not answer.state, f"the COMMIT had not ended after {PATIENCE} s"):
            same("orphans", c.one("select count(*) from entries where account >= 1000"), "0")


def deleted():
    load("delete from entries e where not exists (select from accounts a where a.id = e.account)")


def repaired():
    load("update entries e set account = 0 where not exists (select from accounts a where a.id = e.account)")


def control():
    "As many rows are deleted, but they had parents."
    load("delete from entries where id % 40 = 0", orphan_every=2 * ROWS)


main(deleted, repaired, control)
