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

A review found three ways to tell. A second run picked another row by `random()`, and could deadlock: it now draws the same numbers. It saw functions that were replaced during the wait: a waiter then assumes nothing.
And it lost its place after a second wait, for an assumed row: such premises are now only tried, also by the commit.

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

A lock on a free key still counts as a look at its page, and so spoils others' early timestamps. We had planned to change that. But a waiter no longer locks its new key, so it was not built.

One dip came about 15 s into several runs, which is when the ids pass 65,536. An integer's key then gains a byte, and a tail's next fences, worked out on the bytes, landed millions of ids ahead.
They are now worked out on the integer.

## What each gains

On a quiet 32-core machine, in a build without link-time optimization, before the review's fixes. The switches took turns within one run. Each figure is the median ratio to all six off, with its quartiles.

| | `payday`, 24x1, 1,080 clients | `other-stamps`, 24x1, 288 clients | `tpcb`, 12x1 | `payday-interactive`, 24x1 |
|---|---|---|---|---|
| `premises_after_waits` | 1.08 (1.06 to 1.12) | 1.49 (1.48 to 1.53) | | |
| `steady_batches` | 1.08 (0.97 to 1.09), with 0.40 of the socket writes | 1.00 | 0.99 | 1.01 |
| All six | 1.17 (1.13 to 1.20) | 1.54 (1.45 to 1.61), with a p99 of 0.31 | 0.99 | 1.02 |
| No change | 1.02 (0.97 to 1.04) | 1.02 (0.94 to 1.06) | 0.99 | 1.01 |

The host kept that machine's cores waiting for 119 s in all during the first column's run, and for about 30 s during the others.

| The case at the top, for 60 s | A second | Worst second after the fifth |
|---|---|---|
| `premises_after_waits` and `measured_patience` | 4,221 | 2,852 |
| All six, in two runs | 4,360; 4,116 | 3,363; 2,670 |
| After the review's fixes and that of the fences, with assertions, on a machine with three times more work than cores | 3,991; 3,855; 4,186 | 2,563; 3,035; 2,073 |

So it no longer decays, but the goal of no second under 3,000 held in only two of those five runs.

The release build of `dee9c3b8` then ran three times on 32 cores with nothing else on them. Every audit passed.

```sh
benchmarks/run 'workload accounts=260000 clients=3000 seconds=60 skew=100 hot=50 timeout_seconds=40 brief_audit=yes' --shape 8x1 --round-trip-us 70000 --no-system-calls
```

| A second | In the last 20 s | p99 in ms | Worst second after the fifth | Seconds under 3,000 | The cores' wait for the host, in all |
|---|---|---|---|---|---|
| 4,440 | 4,192 | 1,637 | 1,904 | 3 | 101 s |
| 4,717 | 4,728 | 1,316 | 3,259 | 0 | 121 s |
| 4,722 | 4,827 | 1,306 | 2,551 | 2 | 1 s |

**The goal is missed**: it held in one run of three. The third run had its cores to itself, so the host's load does not explain the dips. Each of its two lasted a second, and the next second had over 5,000.
The first run ended on a slope: 3,436, 3,161, 2,706 and 2,477, while the p99 rose from 1.4 to 5.3 s. We don't know whether it would have recovered, so a longer run should come next.

In the simulator's payday, a spell of 5 s ends with about 170 commits with neither of the first two, 240 with only `measured_patience`, 160 to 330 with only `premises_after_waits`, and 1,200 with both.
`last_increments` and `patient_tails` were not timed by themselves. Their tests show that they act.
