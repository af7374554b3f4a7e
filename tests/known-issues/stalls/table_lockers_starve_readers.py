"""A SELECT waits without end, while a few sessions take turns at LOCK TABLE.

What a user sees. Three sessions each repeat a transaction of a few milliseconds: LOCK TABLE, an UPDATE, COMMIT. A
plain SELECT or INSERT
on that table then gets no answer for as long as they go on, and is overtaken by every one of the transactions that
asked later. In PostgreSQL
it waits for those ahead of it, which is at most three. It takes no fault. It may be behind some of the requests
that had
no answer for 90 s on starved cores (K21), since slow installs widen the race.

Promise. docs/schema-changes.md: LOCK TABLE is "as in PostgreSQL". T15: waiters keep their order.

Cause (read). Those who want to close a table lock queue for a row. Those who want to enter it stand in no queue,
and try again only when an
`Open` comes (`retry_entering` in compute/node/src/transactions/table_locks.rs). A committing closer lets go of the
row with its
installs (`install` in commit.rs), but sends `Open` only when those are answered (`handle_installed`). So the next
closer's `Close`
arrives first, and the table is never open for a moment.
Who wins that race depends on where the pages and the sessions lie, so each case tries up to eight placements.

Should: whoever is waiting to enter goes in before a closer that came later.
"""

import select
import threading
import time

from harness import Cluster, expect, main

PLACEMENTS = [(0, 0, 0), (1, 1, 1), (2, 2, 2), (0, 1, 2)]


def beside_lockers(first, victim):
    with Cluster(3, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(
            "create table gate (id int);"
            " create table totals (id int primary key, total int); create index on totals (total);"
            "insert into totals select g, 0 from generate_series(1, 3000) g"
        )
        for step in 100, 3:
            for nodes in PLACEMENTS:
                commits, is_over = [], threading.Event()

                def take_turns(connection, is_over=is_over, step=step, commits=commits):
                    while not is_over.is_set():
                        for sql in (
                            "begin",
                            first,
                            f"update totals set total = total + 1 where id % {step} = 0",
                            "commit",
                        ):
                            connection.ok(sql)
                        commits.append(1)

                lockers = [threading.Thread(target=take_turns, args=(cluster.connect(node),)) for node in nodes]
                waiter = cluster.connect(1)
                for it in lockers:
                    it.start()
                try:
                    began = time.time()
                    while time.time() - began < 4:
                        before = len(commits)
                        waiter.start(victim)
                        is_answered = select.select([waiter.s], [], [], 10)[0]
                        if not expect(
                            is_answered or len(commits) - before < 50,
                            f"`{victim}` had no answer in 10 s,"
                            f" in which {len(commits) - before} later transactions took the lock",
                        ):
                            return
                        waiter.collect()
                finally:
                    is_over.set()
                    for it in lockers:
                        it.join()


def a_select():
    beside_lockers("lock table gate", "select count(*) from gate")


def an_insert_beside_truncate():
    beside_lockers("truncate gate", "insert into gate values (1)")


def control():
    beside_lockers("select pg_advisory_xact_lock(1)", "select pg_advisory_xact_lock_shared(1)")


main(a_select, an_insert_beside_truncate, control)
