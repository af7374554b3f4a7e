# Faults at full load, storms of logins, and starved hosts

**Problem.** At 100,000 transfers a second, fewer than one request in a thousand waited 0.45 s longer after a death than the rest. A storm of logins took the p99 to 1.9 s.
And three cluster tests had failed on a loaded machine.

## The last thousandth

I expected the replay's length, or admission control. A log of slow requests showed [a convoy on the hot rows](bugs/convoy-after-a-recovery.md) instead, *after* the cluster had opened.
With that one change, a silent node's longest wait went from 1,715 ms to 565 (12 nodes on 16 busy cores, 30,000 a second, one run each).

What is left of the stop, from a profile of the same cluster:

| Part | ms |
|---|---|
| From the last renewal to the verdict | 310 |
| Committing the view, entering, sealing and listing | 16 |
| Reading and dealing the dead node's log, while each shard scans its own | 45 |
| Loading lost pages and installing 10,000 writes on each shard | 100 |

Shards had 73% of that CPU and the stores 12%. No function had over 7%.

| Option | Verdict |
|---|---|
| Half the checkpoint lag | It would halve the last two rows, and nearly double the deltas that a cache of this size writes. Reasoned. |
| Count an install as done once it waits for its page | Its route may be stale, and a reader with a fresh one would pass it. Reasoned. |
| Scan the own log without decoding changes | Perhaps 25 ms. Not built. |

## Before and after

24 nodes on 32 quiet cores at 100,000 a second, as in [docs/faults.md](../docs/faults.md#measured). One run each, and all audits passed. Much else changed between the two commits, and the later one has
more capacity to spare, so these are not this work's gains alone. The host kept the cores waiting for 15 to 47 s in each pass of about 85 s.

| Longest wait, ms | `0e0e9ad1` | `be379b23` |
|---|---|---|
| `killed-coordinator` | 886, in a backlog long after it | 227 |
| `silent-node` | 985 | 495 |
| `silent-zone` | 1,294 | 1,300, but at the zone's return, which is not explained. The p99 at its loss went from 1,135 to 850. |
| `stuttering-node` | 1,798 | 962 |
| `distant-coordinator` | 997 | 970 |
| `lossy-node` | 220 | 110 |
| `crashing-node` | 456 | 397 |
| `login-storm` at 60,000, with its p99 | 1,523; 1,437 | 111; 39 |

`flood` gave a light client's p99 of 33 ms before and 4 ms after. The second is not to be believed: that pass took 11 s longer, so the flood probably began after the measured seconds.

## DDL and a demoted node

A closer of a table lock asked all nodes at once, so payments were kept out until the slow one had answered. It now asks the demoted nodes first.
To have such a node leave the view would spare joins and recoveries too. But that takes two more epochs, one at its pace, and a second way to time it. With one node 55 ms away, another's death
cost 0.27 s (5 nodes on four busy cores), so it was not built.

## Logins

Only the part after the handshake had been paced, and only if regular clients' SQL took 15% of a thread. So 5,000 handshakes ran at once. Both parts now take a turn.
The price is that the last login of such a storm waits up to 8 s, and not 3.
At first that also befell 3,000 logins beside only 200 transfers a second. So a thread now counts as busy only with two transactions running on average.

## Starved hosts

Three nodes under load on four cores, beside bursts of 100 to 400 busy loops in sessions of their own: no eviction and no demotion in seven runs, before or after these changes.

- **One of the three tests had found [a real bug](bugs/store-is-ready-before-it-votes.md),** and no eviction. It failed in 5 of 57 runs beside 16 busy loops, and in none of 87 with the fix.
- **A node that alone is starved is another matter.** Tests that cut links start a node in their own scheduling group, behind their own threads. With 15 busy loops in that group and 15 more outside, it answered in
  214 ms and was rightly demoted. Two minutes later one gap of 305 ms evicted it. A demoted node now has the longest patience, since no one waits for it. In a second such run there was no needless eviction. But two tests still failed, since the starved
  node did not come back into service in time. With 18 busy loops in that group and none outside, which is like a load of 140 on 32 cores, all 15 passed.
- **The thread that renews the lease locked every link** for its reports, and so could wait for a shard that had lost its core. That work has its own thread now. Found by reading.
- **A wrong guess: to give that thread `nice -20`.** The longest wait went from 0.9 s to 2.8 twice, and from 1.1 to 1.6 against the same program without the right to it. A group's weight is spread over
  the cores by its threads' weights, so probably the shards' cores got next to none. The commit "Leave the priority of the lease's thread alone" takes it out.

## Overload

A queue of 15 ms cost payday about 12% of its rate with 30 million accounts, where a transfer takes that long anyway. It is now 30 ms, and 12 ms only while there is a light client to gain by it.
With hot rows, 30 ms took the model in `admission/tests.rs` down to 27,200 a second, so it stays 15 ms after a jam.

## Other programs on the cores

Still missed. On four busy cores, three pinned nodes kept 42% of their rate, and five unpinned ones 65%. [Unpinning 24](overload.md#other-programs-on-the-cores) had gained little, so nothing was changed.

Then each remedy took its turn for 3 s within one run: 24 nodes, 2,400 clients, and real-time programs that take each core for 20 ms in 60. Compilers had about five more of the 32 cores,
so few were ever idle. Single readings, which differ by a fifth from run to run. None was kept. The branch `faults-trials` has the code.

| | Thousands a second | Without the remedy, in that run |
|---|---|---|
| No admission limits | 38 | 39, and 103 without the hogs |
| Nor the relay | 35 | 39 |
| Nor the relay, and a thread that looks each millisecond moves a stalled shard or log to its own core | 39 | 39 |
| Three such threads, pinned apart; the shard goes home after 20 ms | 48 | 43, and 128 without the hogs |
| Unpinned shards | 37 | 43 |
| The watchdog does *not* stand in | 32 | 39 |
| Hogs of ordinary priority, and slices of 0.5 ms for the shards | 66 | 63 |

A transfer waited 2 ms for admission, 13 for its log and 29 for its whole commit. Shards waited for a core half of the time. The watchdogs waited three tenths of it, though they are
not pinned and have short slices: with no idle core, the kernel wakes a thread behind a hog. A mover might do better on a host with idle cores. The one run meant to show that failed by a mistake in its script.
A fixed number of clients then bounds the rate, since each of a transfer's threads in turn may be away.

## Tests that paused a process

When the shell that launched the tests exits, their process group is orphaned. A small script showed what follows here: the stopped child died of SIGHUP, and its running sibling and its parent did not.
Under `nohup` alone it was resumed instead. In a process group of its own it stayed stopped. The test bed and the audit now start such programs in a group whose leader ends them with the test.

Of the two tests that had failed when one node alone is starved, one failed again beside 15 busy loops in its scheduling group and 15 outside, on four cores. That node answered in 48 ms and was
demoted, as it should be, and a demoted node refuses the test's clients. The test was left as it is.
