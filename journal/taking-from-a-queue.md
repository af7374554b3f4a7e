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

## A queue that got slower with more workers

On 24 nodes `outbox` did 6,100 transfers a second with 96 clients and 4,100 with 384, with two thirds of the cores idle.
We traced one taker in a hundred, hop by hop, and found three causes. The figures are for six nodes on eight cores, with
120 and 480 clients (`benchmarks/measure-ledger --styles outbox --costs`).

| Step | Transfers a second | Detours a transfer |
|---|---|---|
| Before | 5,550; not run | 0.31 |
| A taker no longer waits for the *marks* of other takers' deletions. They looked like inserts, so it had waited out a sync on every leaf. | 5,612; 4,364 | 0.36; 0.86 |
| A leaf remembers where the last taker stopped, and vacancies outlive their leaves | 8,037; 11,151 | 0.03; 0.04 |

We took the first for the whole cause, since it was most of each trace, and it gained nothing: the takers only came sooner to the
real limit. Each scanned the tombstones of all before it, twice, at 30 to 100 µs a time, on the one node that had the head. That
was 23% of all the nodes' CPU. And each retirement revoked a vacancy on every node, so takers followed its detour, up to 30 hops.

| Keeping takers off the detours | Verdict |
|---|---|
| Retire a queue's leaves seldom, in large batches | Not built. The takers that meet a batch pay for all of it, and they set the p99. |
| Check the holes beside the real request | Not built. A hole's answer may be a row, and then the other must be given back. |
| **Revoke by key range, and let the heir assume that anyone has a vacancy** | Built. It costs a leaf that has absorbed another one round of revocations before its next write. |

## A queue with further conditions

**Problem.** With `AND due <= now()`, 24 workers claimed 135 to 230 jobs a second, and PostgreSQL's 2,100 to 3,500. They all probed the same rows, and then raced for the first free one.

| Option | Verdict |
|---|---|
| Send the conditions to the owner | One trip, but an index's owner has no rows, so `tries < 5` would need a second mechanism. |
| Lock, and give back what fails | As above: the worker that wants the row would skip it. |
| Offers that hide a row only from takers with the same condition | `now()` differs for each taker, so none has the same. |
| Lock the first free key within a run of rows that have passed | It could take a row that has been inserted into the run since. |
| **Look at the first free rows, try the conditions, and have the owner choose among the keys that passed** | Built, as `sifted_queues` (`query/src/execute/sieve.rs`). |

The look is the owner's own operation without the lock, so it has the vacancies too. It costs one trip more than a plain queue, and two more if a condition needs the rows behind an index.
After three looks that find nothing, a scan finds the next rows that pass, and a table's owners filter it.

On a busy machine with assertions on, the 24 workers claim 4,163 jobs a second, and 5,336 without the condition.

A second reader had three open transactions run 6,700 statements with random conditions and indexes, and each got PostgreSQL's rows.
Ten workers with four conditions took each of 2,000 jobs once, and left none. So it is on.

**Left.** A queue that needs a sort, a join, a correlated subquery, a function of the user's or a backward scan still races.

## A snapshot after all

**Problem.** Without a snapshot a taker [saw half of a commit](bugs/taker-read-no-single-moment.md). The second reader above could not see that, since nothing committed during its statements.

| Option | Verdict |
|---|---|
| Turn `sifted_queues` off | It leaves the plain queue, which has the same fault between two leaves. |
| Take at a guess, and begin again with a snapshot if the row is newer | Not built. It saves a trip on a long queue, but a short one has only new rows, and would pay three. |
| Have the owner pass every row that has changed since the snapshot | Sound, but a lone worker would miss a job that was only edited, which PostgreSQL returns. |
| **Take the snapshot first, and have the owner choose among its rows** | Built. The owner is so quick that the head is not chased, which was the reason to do without. |
