# No slow mode at hot rows

**Problem.** 3,000 clients sent pipelined transfers with ordered ids to eight nodes, with busy payers, a fee or a branch total in each, and round trips of 70 ms.
The rate fell from 4,000 a second to 300, and its worst second had 22, while the nodes were idle. Switches showed two ways in, and each feeds itself.

- [A transfer that had waited assumed nothing more](no-premise-after-a-wait.md), so it took its fee row exclusively, and more waited.
- A chain's writers gave up after 200 ms, which is three such trips. Their followers ran again, and after eight times without premises.

The simulator had never seen the first: its engine reported no cost, and so no wait. With that mended, `--payday` shows both in a few seconds.

## After a wait

| Option | Verdict |
|---|---|
| Reserve shared at the statement, and take the turn if the transaction goes on to read | 1,840 a second as an unsafe patch: the key and the fee still cost a trip each, under the payer's lock. And of two sharers that go on to read, one must give up its reservation, so it is a premise after all. Not built. |
| A new rerun point at the next statement | It helps no function, and verifying withdraws the waiter's forecasts. Not built. |
| **Go on assuming, and let a second run inherit the locks** (`premises_after_waits`) | Chosen. |
| **Share an increment if the commit is next in the input** (`last_increments`) | Chosen for what is left: second runs, and waiters that had read. |

We had rejected inheriting, since each statement would need its old snapshot. But a transfer has none: all that it has learnt is in rows that it holds. So the attempt keeps track of whether that is still so.
It gives up the locks from after its first new premise, since a second run may take another path from there.

**Wrong guess.** That a waiter must also promise its last draw, as the others do. That needed a request to take the promise back, with an answer from each row's owner.
It was built, and gave 4,232 a second against 4,229, so it was dropped. A first version left followers out, and gave 2,470: a transfer often waits for one account and follows on the other.

## The limits of chains

`measured_patience` makes each limit a number of trips. A trip is the quickest commit of the last 0.2 to 0.4 s. The average would not do, since it includes the waits that the limit bounds.
A cascade no longer adds to the doubt that a thread's clients share.

Longer patience made real cycles dearer. About every 10 s, a follower waited at a quiet row whose holder was following it by way of others, and 1.4 s passed before one withdrew.
Those seconds had 1,800 to 2,200 transfers. With `late_trust` the quiet row trusts forecasts after three rounds, and the sequencer sees the cycle. No offer then stalled in 42 s.
Trusting at once whoever already follows did no better in the simulator. Reporting every follower to the search for deadlocks would take thousands of edges a round.

## A waiter's neighbours

`steady_batches` keeps a shard with over 12 commits a tick from hurrying for one of them. `patient_tails` keeps the empty leaves of a tail while rows move towards them, which each shard sees at its own leaves.
