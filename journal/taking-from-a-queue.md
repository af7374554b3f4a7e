# SKIP LOCKED at the head of a queue

**Problem.** A worker read the queue at a snapshot and tried its rows one by one, a round trip each. With others
taking the same rows it chased the head for 5 s, and could reach the end of its snapshot with nothing, though the
queue was never short. The `outbox` style did 800 transfers a second, and PostgreSQL 8,500 or more.

**Chosen: the leaf's owner picks the rows** (`compute/cache/src/queue.rs`), in one operation that moves right by itself.

**Finding the head** was the hard part. A leaf can be retired only when its deletions are saved, so at 20,000 jobs a
second some 300 empty leaves lie before the head.

| Option | Verdict |
|---|---|
| A hint on each node, refreshed now and then | A job that is inserted behind the head would be passed over for a while. For a priority queue that is a wrong answer. |
| Retire leaves at once | The heir may decline replayed changes up to the last deletion, so it has to wait for the checkpoint. |
| Copies of the empty leaves | Exact, but each is a page of tombstones for every node, and each operation walks 300 of them. |
| **A read right without the page** | Exact, by the argument for copies, and a few bytes. Built, as *vacancies*. |

**Conditions that the keys don't enforce.** We first meant to lock at the owner and check the rest in SQL. But a row
that is locked only to be turned down is skipped meanwhile by the worker that wants it. So those queries still scan, and
after two misses ask about up to 256 rows in one round trip, without locking any.
