"""When the catalog can't be read, a thread's sessions wait out the bound one after another: 30 s, 60 s, 90 s and so
on.

What a user sees. The disks of two stores hang while some DDL is committing. Five sessions of another node each send
a statement
that takes no lock and has nothing to do with that DDL, such as NOTIFY. The first gets 57P03 after 30 s, the second
after 60 s, and the
fifth after 150 s. With a pool of 60 on a thread, the last would wait for half an hour. The same happens whenever a
page or the
coordinator does not answer just after DDL or a recovery. This fits the requests that had no answer in 90 s, the
NOTIFY too (K21).

Promise. F5, docs/guarantees.md: "A request waits without bound only for a lock. Otherwise it fails after 10 s of
recovery or of a log
that does not sync, or 30 s of waiting for a page."

Cause (read, and the steps of 30 s bear it out). Any DDL or recovery raises the schema's version, so each statement
must first load the
catalog. `CatalogCache::load` (sql/catalog/src/cache.rs) lets one session of a thread do that, while the others wait
for the mutex `loading`, with no
bound. A load that fails tells them nothing, so each then begins a load of its own, with a fresh bound.

Should: each statement gets its answer or its error within 30 s or so. Those that waited for a load could share its
failure.
The script delays the stores' syncs with strace.
"""

import select
import subprocess
import time

from harness import Cluster, expect, main

STATEMENTS = ["notify news, 'x'", "select 1", "select * from rates", "notify news, 'y'", "select 2"]


def beside_hung_disks(work):
    with Cluster(3, flags=["--threads", 1]) as cluster:
        migrator, sessions = cluster.connect(0), [cluster.connect(1, timeout=120) for _ in STATEMENTS]
        migrator.ok("create table rates (id int); insert into rates values (1); create table staging (id int)")
        for session, sql in zip(sessions, STATEMENTS, strict=False):
            session.ok(sql)
        migrator.ok("begin")
        migrator.ok(work)
        pids = ",".join(str(cluster.processes()[name]["pid"]) for name in ("store1", "store2"))
        tracer = subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-p",
                pids,
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                "inject=fsync,fdatasync:delay_enter=200s",
            ]
        )
        try:
            time.sleep(1)
            migrator.start("commit")
            time.sleep(1)
            for session, sql in zip(sessions, STATEMENTS, strict=False):
                session.start(sql)
            began, waiting = time.time(), dict(zip(sessions, STATEMENTS, strict=False))
            while waiting and time.time() - began < 95:
                for session in [it for it in waiting if select.select([it.s], [], [], 0.05)[0]]:
                    print(f"after {time.time() - began:.0f} s, {waiting.pop(session)}: {session.collect()}")
        finally:
            tracer.kill()
        expect(not waiting, f"no answer in 95 s: {list(waiting.values())}")


def after_ddl():
    beside_hung_disks("alter table staging add column note text")


def control():
    beside_hung_disks("insert into staging values (1)")


main(after_ddl, control)
