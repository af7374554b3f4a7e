# Lazy drawers take their turns in rank

**Problem.** A lazy transaction that drew an id reserved its hot rows beside the other drawers. If it then wanted more, it waited for later ranks whose commits were held for it, and someone failed.
So a habit of its first statement said who might share. That began untrusted and counted its penalties in transactions: a restart, twenty duplicates or a second serial id left a twentieth of the rate.

**Chosen.** A draw reserves nothing. It only makes its bookings those of a *drawer*, which keeps out writers that have no rank. The owner hears each rank, and gives turns in that order (`cache/src/drawers.rs`).
Whoever wants the row to itself then has only earlier ranks to wait for, so all can share from the start. The model `lazy_draws` checks it, and fails without each of eight rules.

Only this design was built. The others were reasoned.

| Option | Verdict |
|---|---|
| Keep the reservations, and let an earlier rank's lock pass them | It may overwrite the row, and a reservation is a promise. Each later one would have to be doomed |
| Wait at the coordinator for all that needs more | A commit would have to ask there before its turns: a seventh trip for the plain transfer |
| **Drawers at the owner** | Waits are ordinary ones, with timeouts and the search for deadlocks. An idle drawer no longer fails after 0.2 s |
| Draw a second sequence's value ahead, with the first | If one in a hundred needs it, that sequence runs out a hundred times as fast. And a value that is kept across statements may be lower than one that the client has seen since |
| **Hold a later draw at the coordinator until the earlier ranks have made theirs** | No gap, at any share (`coordinator/draws_in_rank.rs`) |

## What can't be had

A has heard 7 and B has heard 8 under one row. A's next id of that sequence must be below 8 by the row's order, and above it by the clock's. So either B's draw waits until A commits, or one of them fails.
The first costs each transaction two or three round trips alone. So the coordinator lets them wait only while four of the sequence's last 32 users drew twice, and one did within a second. A new sequence's first user goes alone.
Below that share, the one that draws twice gets 40001. When all begin to do so at once, each that is running fails once. The rows of one `VALUES` list are drawn together.

## What each part gains

Three nodes, 90 clients and the network's delay on three cores of a machine with a load of 40 to 110. Dev builds, and one run of 3 to 5 s each, so trust only large differences. Transfers a second, at 10 ms.
The runs of a column shared a cluster, so in the first a spelling also paid for those before it. That was the bug, but it overstates what each costs by itself.

| A transfer with | Before | Drawers and held draws | With the part that is named |
|---|---|---|---|
| nothing more | 500 to 550 | 550 to 650 | |
| the same, in the first 3 s | 29 | 600 | |
| a second sequence in 1%; in all | 290, and 40001s; 17 | 440; 420 | |
| a second sequence in 20% | 26 | 135 | 230, when a commit tells the coordinator at once that it draws no more |
| two hot rows; in either order | 21; 0 | 460; 460 | |
| a rollback in 10% | 27 | 570 | |
| a read of a cold row in 1%; of the hot row | 30; 26 | 440; 300 | |
| a refused debit in 5%; a duplicate | 26; 22 | 230; 170 | |
| a read of the hot row in all | 14 | 26 | |
| no id in half | 100 | 105 | 240, when those get an empty rank |
| a second hot row, after the draw in 10% | not run | 0, and 40001s | 89% of the twin at 20 ms, when a rank joins that row's drawers |
| two rows in one `VALUES` list | 20 | not run | 580 |

After a lock of 2 s, a drawer that idled for 2 s, and a node's pause of 1 s, the rate was back within 1 to 3 s, and no one failed. After a second in which a fifth of the keys were duplicates, it took 4 s.

## What failed

- **A prepared transaction's commit waited for the later drawers,** who waited for its lock. Whoever holds the row already now passes them.
- **That first let a second run pass them too,** on the strength of a ranked share. The simulator found ids out of order.
- **A row with many readers sent drawers to its chain,** and they drew with no rank. It found that too.
- **A commit learnt only from its booking that it needed a rank.** The row forgot that whenever its line ran empty, which the commits without a rank brought about. The owner now sends such a commit back for one.

## What is left

- A transaction that reads, takes the time or inserts under a savepoint has the row to itself, from the earlier ranks' installs to its own: seven trips or so. A read of a cold row could be checked at the turn, but its client has heard it, so a change would be a needless 40001.
- An error costs as much, though its transaction ends.
- A commit that has its turn on one row and waits at another is still overtaken after 25 trips.
- After a deadlock over a key, a shard books no first increment of that table for a second. No load that needs that was run.
