# Nodes of several threads, at a bank's load

**The problem.** The target gives each thread 780 transfers a second, which is about a quarter of what it can do. A transfer then costs about twice what it does at full load:
on 3x8, 485 µs against 229 in one session and 550 against 298 in another. A thread sleeps three or four times for each, every message is a frame, and the caches are cold at each wake-up.
The goal was 1.1 times. **It is missed.** The best that was found gives 1.6, and is off because clients pay for it.

**How it was measured.** `payday rate_per_thread=780 clients=624 turns=...` on 3x8, with 32 virtual cores. Their host kept 5 to 60% of the time in three sessions, so most runs said nothing.
These are from one in which it kept 11%, with six rounds. `shared_log` was off, since 192 shards would not use it at this rate. Every audit passed.
The commits "Try ways to make a lightly loaded node cheaper" and "Try sparing the coordinator's thread in small clusters" have the code.

| Times the unchanged turn | Nodes' CPU | Stores' CPU | p99 | Socket writes | |
|---|---|---|---|---|---|
| Nothing changed | 1.07 | 0.99 | 1.09 | 0.95 | |
| A node's appends share a write, once in 1 ms | 1.04 | 1.02 | 1.34 | 0.74 | Removed |
| The same, in 2 ms | 0.97 | 0.92 | 1.25 | 0.67 | Removed |
| All appends go to the sequencer's log | 0.98 | 0.85 | 0.92 | 0.68 | As it was |
| All writes are 300 µs apart | 0.91 | 0.99 | 1.02 | 0.45 | Part of `leisure` |
| Rounds of 200 µs | 0.96 | 1.03 | 0.98 | 0.76 | |
| **Rounds of 500 µs** | **0.76** | 1.10 | 1.02 | 0.50 | Became `leisure` |
| Eight threads kept to three cores | 0.76 | 1.11 | 1.75 | 0.71 | Removed |
| Threads not pinned | 1.04 | 0.99 | 1.22 | 0.88 | |

| In separate runs of 4 s | Nodes' µs | p99 in ms | The host kept |
|---|---|---|---|
| As it is | 578 | 12.0 | 5% |
| One thread reads all links | 529 | 16.9 | 14% |
| **Three threads have all clients** | **390** | 11.5 | 1% |
| Both | 387 | 10.5 | 1% |

## Fewer threads

That is the best row, with no loss in the tail, and yet it is not built. A session can't leave its thread, since its plans and its catalog belong to that. A pool logs in while the node is idle,
so no measure of load at that moment can say how many threads it will need. A node that guessed three would be left with three eighths of its power on payday.
**To move an idle session to another thread is the way to the goal.** Until then an operator gets the same by `--threads`.

Keeping the threads to fewer cores can be undone at any moment, so we tried that instead. It saves as much as long rounds do, but a thread then waits for the kernel's time slice, and the tail shows it.

## Rounds: the switch `leisure`

Fixed rounds would ruin a few clients that wait for each answer. So a round is a twentieth of the time between two steps of one client: the clients that were heard from, over their steps a second.
Clients in a closed loop have short gaps and get no rounds. A bank's pools have long ones.

**Wrong guess.** That the share of clients inside a transaction would tell the two apart. A read from memory spends most of its time in the client and the kernel, so 24 greedy readers look idle.

| On 2x2 with four cores, by turns, six rounds | Nodes' CPU | p50 | p99 |
|---|---|---|---|
| Nothing changed | 1.01 | 0.97 | 1.01 |
| On, over off | 0.88 | 1.41 | 1.19 |
| Rounds twice as long, over on | 0.85 | 1.44 | 1.33 |

On 3x8, in separate runs, it took 485 µs to 364, and the p50 from 4.2 ms to 8.8; the host kept 2% and 11%. So it buys CPU that no one else wants with waits that the target counts, and **it is off**.
A node that is short of cores rests already. Turn it on where CPU or packets are paid for.

## Shared appends

Stores gained nothing from fewer writes that hold as many appends, so their cost seems to be the append. One log for a whole node would save those, but changes replay, and was not built.

## Pinning

Separate machines had shown a p99 that was 40% shorter with pinned threads. Here the difference was within the noise, and beside competing programs it pointed the other way (not pinned: 0.79, the control 1.10).
A node also can't tell that its cores are its own. So `--core-share 1/1` stays the operator's choice.

## The coordinator's thread

It gets no clients from 48 shards on, or from 12 in nodes of eight threads. To spare it on 6x4 too took payday from 76,200 a second to 68,300, in one pair of runs. The thresholds stay.

## A far sequencer: the switch `dear_hops`

A commit that holds locks goes to the sequencer's log if its shard has few. That saves an append, and gives up the early timestamp, which is a round trip.
Now it does so only while the sequencer is within a millisecond. The measure is a floor under the heartbeats' round trips, since their mean includes the rests of a crowded node.

On 4x1 with round trips of 4 ms, ordered ids and 1,000 transfers a second, not forwarding took the **p50 to 0.83** (control 0.99), and the stores' CPU to 1.36. That was `shared_log=off` under `seem_busy`, by turns.
The switch itself took the forwarded share from 85% to 32%, of which 25 are the sequencer's own node. In that run, at 2,400 a second on four full cores, few early timestamps were kept, and the p50 did not move.
Separate machines had shown 35 ms against 31.

**It is deleted** (`1c8a913c` last had it), since it loses where it applies. `payday-interactive hot=0` on 4x1, with 110 clients and round trips of 4 ms, by turns in eight rounds:
without it the rate was 1.04 times as high (quartiles 1.00 to 1.07; the control 1.00), the p50 0.97, and the stores' CPU 0.80. Transfers with ordered ids in one pipeline have ranks now, and are not forwarded for their log's sake.

**Wrong guess.** That ids from a cache would gain most. Such transfers hold no lock before their commit, and were never forwarded.
