# A request tells its own course

**Problem.** A transfer shared its hot rows under a [rank](ranked-draws.md) only if a habit trusted it to make the usual draws and then commit. One that differed took the row for itself, and cost the habit more than a hundred
usual ones earned. The trust then came back by count, at the collapsed rate. A second id in one transfer of a hundred gave a twentieth of the rate, and two hot rows a fortieth. Every start was such a collapse too.

All draws of a ranked transaction must be made in one instant, so it has to know them at the first. The question is who tells it.

## Options

Transfers a second, with ranked draws for each in brackets: those above 1 are wasted ids. `benchmarks/neighbours` ran 60 clients on 3x1, at round trips of 20 ms, on a build with assertions and a busy machine.
Each is one run, and two runs of one case differ by up to 15%. Instructions are callgrind's, for `payday` on 2x1. The rivals are switches in `6d22c5b0`.

| | Usual | A second id in 1% | 1 to 9 ids | An id between two increments | Instructions |
|---|---|---|---|---|---|
| A habit that must be trusted, as in 0.6 | about 620 | 3 to 10% of that | the same | the same | 350,600 |
| Always guess the last course, and learn from the wrong guess | 597 (1.01) | 552 (1.03) | 477 (1.46) | 393 (2.03) | 353,000 |
| Always make a dry run | 596 (1.01) | 557 (1.02) | 529 (1.01) | 582 (1.01) | 465,700 |
| **A dry run, unless the last three had one course** | 628 (1.02) | 577 (1.02) | 544 (1.02) | 553 (1.01) | 355,300 |

A *dry run* goes on from the first draw with made-up values and no requests (`txn/src/transaction/course.rs`). It costs a third more instructions, and no round trip, lock or id. That is far less than a
[rehearsal](rehearsals.md), which reads its rows. A wrong guess turns into a dry run where it goes wrong, so there is one way to learn.

Two more options were only reasoned.

- *Let a later draw come when it comes, and refuse it if a later rank has drawn that sequence.* That serves a rare second id with no second run. But where all draw twice, their second draws pass each other all the time.
- *Hold a later draw until the earlier ranks have made their last.* That is a round trip for each transfer of the row.

## What each further change gains

The same runs, one change at a time. The usual spelling had 540 to 640 in them.

| Change | Spelling | Before | After |
|---|---|---|---|
| The dry run alone | Two hot rows, from a cold start | 2% | 683 |
| Rows that come between two draws are reserved ahead | An id between two increments | 3 to 10% | 627 |
| A lock on a quiet row does not rule out a rank | The payer FOR UPDATE; with two hot rows | 360; 3 | 501; 470 |
| | An advisory lock on the payer | 196 | 469 |
| Claims overlap with ranked reservations | Half draw their id first | 127 | 558 |
| | Half add the fee after the id | 161 | 545 |
| A row that many share counts as crowded | Each second after ADD COLUMN | 21, 9, 11, 12, 397 | 538, 810, 836 |
| Assuming under a `statement_timeout` of 3 s or more | A pipeline under one | 21 | 603 |

**Claims among ranks.** A commit that adds to a row after its draws need only follow those who have drawn under that row. One with a rank names such rows with its request for a timestamp, which costs the coordinator a look at each.
One without does so only if the row's owner says that it is among ranks, so cached ids and uuids keep their batches of timestamps. The model `mixed_claims` checks the comparisons.
We first meant to turn such a claim away, and rank its second run. But those would be ranks too, and would turn the next away for ever.

**Chains on two hot rows.** Beside regular readers all follow a chain on both, and a follower got to the second row before its predecessor. It named its predecessors only as its request began, which was too early.
And a row set overtakers aside only in a crowd of eight, which the cascades never let it reach. We expected a lower limit to cost a ledger whose fee row the predecessor seldom comes to, and found nothing above the noise.
These are the last four seconds' medians with 60 clients at 10 ms, one run each.

| Crowd | A fifth read one of the two rows | All do | `journal-hot` | `journal` |
|---|---|---|---|---|
| 8, with the early names | 19 | 94 | not run | not run |
| 8 | 430 | 20 | 628 | 796 |
| **2** | 879 | 483 | 614 | 764 |
| 1 | 576 | 696 | 613 | 809 |

**Modes lapse by time.** A row sends sharers to its chain until six rounds after its last reader, and a shard believes that for 32 round trips. We did not time that apart from the dry run.

**Deleted:** the habit's trust and its costs, and `drawn_keys`.

## What failed

- **A run that gave up its course counted as a reader.** It then kept the chain that had turned it away: 41 a second. A lock now says whether its transaction is known to read the row.
- **Without the slow start, no row was known to be crowded.** Only chains had told that. So DDL of over a tenth of a second left every transfer to take the hot row by itself, for 4 s.
- **A tester found four more in half an hour:** a [wait for a made-up id's row](bugs/made-up-id-waited-for-a-strangers-row.md), [records of dry runs](bugs/dry-run-was-audited-and-counted.md),
  [one timeout for several statements](bugs/long-timeout-covered-several-statements.md), and an older [draw ahead of a table's lock](bugs/id-was-drawn-ahead-of-its-tables-lock.md).
- **Steps ahead gave the feed a wrong place and old row,** which a review found.

## What is left

- **Two hot rows beside a few regular readers of one.** With 60 clients at 10 ms and 2% of them reading, the rate swings between 100 and 600 a second, where one hot row gives 800. We have not traced that.
- **A chain with two ids for each transfer** passes one in a round trip, since only the last draw lets the follower go.
- **A cold sequence** runs out of stock several times in its first seconds. If it is not the first that a transfer draws from, that costs a run and an id each time.
