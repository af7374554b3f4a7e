"""A transaction that has been given a row still finds the other locks of that row's last holder. So SKIP LOCKED
passes over a free row.

What a user sees: workers take turns by one row (`UPDATE turn SET n = n + 1 WHERE id = 1`), and then ask for a job
with SKIP LOCKED or NOWAIT.
No one locks a job without holding that row, so the job is always free. Yet about half of the tries find no job, or
get 55P03. In PostgreSQL none does: a
transaction's row locks all end at one moment. Default settings, no fault. It is a race, but shows hundreds of times
a second.

Promise: T7 ("any read that it makes or lock that it takes waits for that commit"), T3, Q1.

Cause (read): there are two ways.
- After an increment, `Transaction::append` (crates/compute/node/src/transactions/commit.rs) calls
  `release_successors` as the record goes to the log. The
  predecessor keeps its other locks through the whole sync. A read would wait for it, but `LockTable::admit_taker`
  (crates/compute/cache/src/locks.rs) does not wait for
  a taker, and nothing waits for a shared lock.
- A follower in a chain (`returning`; about one try in ten) goes on when the sequencer says that its predecessor is
  durable, which is before that one's
  releases arrive. `parting.rs` holds back only the committer's own client. The same gap shows about once in a
  thousand after FOR UPDATE or an advisory lock.

Should: whoever has got a row after its holder finds none of that holder's locks.
"""

import collections
import threading
import time

from harness import Cluster, expect, main

INCREMENT = "update turn set n = n + 1 where id = 1"
TAKE = "select id from job order by id limit 1 for update skip locked"


def take_turns(turn, look, then=None, workers=4):
    with Cluster(nodes=3, flags=["--threads", 1]) as cluster:
        cluster.connect().ok("""create table turn (id int primary key, n int); insert into turn values (1, 0);
                                create table job (id int primary key, n int); insert into job values (1, 0)""")
        seen, end = collections.Counter(), time.time() + 4

        def work(c):
            while time.time() < end:
                c.ok("begin")
                c.ok(turn)
                result = c.query(look)[-1]
                seen[result.state or len(result.rows)] += 1
                if then and not result.state:
                    c.ok(then)
                c.ok("commit")

        threads = [threading.Thread(target=work, args=(cluster.connect(i % 3),)) for i in range(workers)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        assert sum(seen.values()) > 100
        expect(set(seen) == {1}, f"rows found, or error, with how often: {dict(seen)}; wanted one row each time")


def skip_locked():
    take_turns(INCREMENT, TAKE, "update job set n = n + 1 where id = 1")


def nowait_after_for_share():
    take_turns(
        INCREMENT,
        "savepoint s; select id from job where id = 1 for update nowait; rollback to s; select id from job for share",
    )


def returning():
    take_turns(INCREMENT + " returning n", TAKE, "update job set n = n + 1 where id = 1")


def control():
    take_turns(INCREMENT, TAKE, "update job set n = n + 1 where id = 1", workers=1)


main(skip_locked, nowait_after_for_share, returning, control)
