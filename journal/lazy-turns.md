# Lazy turns

**Problem.** A ledger that sends a statement at a time holds its hot rows across its client's round trips, so one row sets the rate of any number of nodes. `deferred` ends that, but breaks a mutex,
lets a commit pass an open writer, and makes two readers of their own increments deadlock. A DBA could not declare it without reading all the SQL.

**Chosen.** `increments = lazy`. An increment that meets another is *booked*, and takes its *turn* before its transaction can tell.

| Option | Verdict |
|---|---|
| A reservation that a holder may pass, and that its install dooms, as in [the model](models-of-the-fourth-design.md) | Every rule of the line would get a case more, and safety would rest on word of a doom arriving. Reasoned. |
| Turns strictly in the order of the bookings | Two transactions can be booked in opposite orders on two rows, though both name them in one order. Reasoned. |
| **A booking is no lock, and its turn is an ordinary reservation that is judged afresh** | Built. No argument about pages, snapshots or recovery changes. It costs a busy row's commit one round trip. |
| Book every increment | Quiet rows would pay that trip too. So whoever finds a row free has its turn at once, and others are booked beside it. |

## Where the code differs from the model

- No one is doomed by an install. A broken booking is found when it asks for its turn.
- A lock that has no booking waits for all bookings, as it would for their locks. So only a transaction that has incremented the row can break another's, and SKIP LOCKED needs no new rule.
- A reader too waits for the earlier bookings, and not only its COMMIT. So it seldom passes anyone, and its commit has nothing left to wait for.
- A booking stops keeping others waiting when its transaction *asks* for its turns, which it does on all its rows at once. That ends the common cycles with no search.
- An increment in doubt waits for the bookings to end, and takes no turns.
- A transaction also closes its bookings while it waits for any other lock, and opens them again afterwards.

## Draws

A draw shares its booked rows, and gets a [rank](ranked-draws.md). The comparison at the coordinator keeps the order, so a hold may still end after 25 trips. Whoever is then overtaken gets 40001.
Ranks [end with their coordinator or their era](ranked-draws.md#across-an-epoch), which costs those transactions a retry.

Two that have drawn under one row can't both go on to read it. So a draw shares only where its sequence has lately been followed by nothing but inserts, increments and the commit. Otherwise it takes the rows for itself.

## What failed

- **In a deadlock, a waiter passed all bookings.** The simulator's rule `open writer` found it passing an idle one that was no part of the cycle. Now the one booking goes to the end of the line.
- **A draw took its quiet rows for itself,** to spare the ranks' hash. If such a row had become busy, the drawer waited for a commit that the coordinator held for a third, which waited for the drawer's other booking. Only the limit of 25 trips ended that.
- **A drawer that waited for its shares kept its bookings open.** The holder in its way then came to commit on the same hot row, and all commits there stood still until the search for deadlocks came by.
- **Every other cycle was left to that search.** Someone else sent 50 kinds of statement behind one hot row, and replayed the commits serially. No answer was wrong, but a cycle costs its rows 0.2 s or more.
  Upserts of three counters after the hot row fell from about 1,500 commits in 6 s to 79. To take the turns before such a wait would make a real deadlock, since the holder lacks its own. So the waiter closes its bookings,
  and whoever has added to one row passes the closed bookings of another. For the deadlocks that remain, over keys, a kind of transaction that has more than one in 256 stops booking.
  Those upserts then made 2,696 and 3,981 commits in 5 s with no retry, against the default's 1,885.
- **All of a row's waiters were taken out of the queue and put back at each event.** 1,500 clients that read the row had half the rate of 100.
- **A rank was overdue 25 trips after its draw.** With 1,500 clients on busy cores, a tenth of the transactions were then overtaken. A heard rank is now overdue only once a commit has been held for that long.

## What it gains

Six nodes on four cores of a very busy machine, a build without link-time optimization, and one run each. So long round trips stand in for a quiet machine. Every audit passed.

| Interactive payday, 300 clients, 30 ms, 10 to 40 s | `skew=0 hot=0` | `skew=100 hot=50` | Loss |
|---|---|---|---|
| `lazy` | 726 | 564 | 22% |
| `lazy`, with idempotency keys | 592 | 486 | 18% |
| `deferred`, against the first row | | 613 | 16% |

The fee or the total is a statement more, which is all that `deferred` loses. The rest is round trips, and hardly any waiting: one to take the turns of four commits in five, and one or two for a third of the draws.
The aim was a loss under 20%. To get there, a commit would have to ask for its timestamp beside its turns, which needs a floor for one row and not for its page. That was not tried.

| One row, 24 clients, 5 ms, a second | Default | `lazy` |
|---|---|---|
| Increment last; first | not run | 326; 257, which the clients limit |
| Increment, then read the row | 20 to 22 | 23 to 28, with no retry |

With 100 and 1,500 clients the first took 1,004 and 1,007 a second, at the limit of the cores.

**Not built.** A transaction that draws twice after its increments, or adds twice to one row, takes its rows for itself. A ledger with a serial on both its transfers and its entries gains only if they come before the updates.

## From 6 machines to 48

**The question.** With `lazy`, does a ledger that sends a statement at a time gain 1.7 times for each doubling of the nodes, with no timeout, and reach 150,000 transfers a second?
One machine ends at 35,000, with its cores full. The cluster starts with 6 nodes, and is doubled only while the answer is open.

**No.** Each row is one run of 60 s on a new cluster, with 10 million accounts, plain `bigserial` ids, and 300 clients for each node that send as fast as they are answered. Nodes had 8 cores and 4 threads.
The build was `115b9890` in the quick profile, so before the mends for deadlocks. Every audit passed, and no client met its timeout of 10 s for a statement. The runs took about 60 core-hours.

| Nodes | Stores | A second | Worst second | p50, p99, longest, ms | Retries | Waits for locks, the sequence, the commit, the log, ms | Nodes' µs |
|---|---|---|---|---|---|---|---|
| 6 | 3 | 25,646 | 16,000 | 66, 139, 368 | 0 | | |
| 12 | 3 | 40,790 (×1.59) | 36,389 | 80, 207, 563 | 0 | 21, 14, 5, 13 | 597 |
| 24 | 6 | 63,852 (×1.57) | 30,684 | 98, 309, 5,255 | 1,344 | 28, 21, 13, 14 | 679 |
| 48 | 6 | 72,565 (×1.14) | 14,556 | 153, 756, 14,451 | 32,321 | 47, 41, 21, 17 | 872 |

The default did 8,000 to 11,000 at all these sizes in release 0.4, on smaller nodes. It was not run beside these, and nor was the null program. Five machines' records were too large to fetch.

**No queue grew, and the shards were never busy:** the median ran 35 to 49% of the time. So the clients' number and the waits set the rate, and more clients might have raised it.

- **The sequence.** Its wait was two to five loaded round trips, and grew with the cluster. Each draw goes to the coordinator, whose machine also serves clients. That its tunnel is the limit is a guess.
- **Demotions.** On 48 nodes there were 13 or more in the run, of machines that lost half their time to other tenants, and evictions too. An epoch began every 3 s or so, and closed the cluster for 64 to 400 ms.
  Each also ends all ranks, which is the likely cause of the retries. The best seconds between them had 97,000.

**Next:** let drawers register again in a new epoch, and demote a node that is half as fast without an epoch for each change. Then offer a rate, beside the null program with `-k 5`.
