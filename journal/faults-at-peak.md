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
so few were ever idle. Single readings, which differ by a fifth from run to run. None was kept. The commits "Try admission, the relay, rests and the watchdog on a busy host, behind switches"
and "Try moving threads that have lost their core, with a preloaded library", on the branch `faults-trials`, have the code.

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

## What is still missed

- **A zone's return.** Its epochs close the shards for only 18 to 27 ms, so the wait of 1.5 s comes later, and befalls under a thousandth of the requests. It is not traced. The store's catching up, pages going home and logins all fall into those seconds.
- **Logins.** The p99 was 445 ms in the last run, and 39 in the one below. Each is a single run, and the difference is not traced.

Healing had been bound by its own limit, of which it lost a part after each rest. With 256 MiB/s for 200, and 80 ms of credit for 20, five stores each did 186 to 222. The two changes were not timed apart.

## The figures before those in the manual

**Six nodes on ten of the cores, at 4,000 transfers a second**

| Case | Fault | Longest wait | Seconds with a p99 over 20 ms |
|---|---|---|---|
| `killed-node`, `killed-coordinator` | Its process is killed | 0.17 s, 0.20 s | 1, 2 |
| `silent-node`, `silent-coordinator` | Its machine goes silent | 0.42 s, 0.40 s | 1, and at most 1 when it returns |
| | The same, with `--tolerated-silence-ms 1200` | 1.37 s | 2 |
| `isolated-node` | Only its clients reach it | 0.36 s | 1 |
| `silent-zone` | Two nodes and the leading store go silent | 0.56 s | 1, and 1 when they return |
| `stuttering-node` | Stopped for 90 ms in every 100 | 0.50 s | the first 2 |
| `stalling-node` | Stopped for 0.7 s in every 0.8 | 0.42 s | the first 2 |
| `distant-node`, `distant-coordinator` | Behind a round trip of 55 ms | 0.29 s, 0.97 s | the first 2 |
| `lossy-node`, `lossy-coordinator` | Loses 5% of its packets | 38 ms, 56 ms | none, the first 2 |
| `lossy-network` | All links lose 1% | 27 ms | none |
| `crashing-node` | Dies every 3 s | 0.14 s | 1 at each of the first two deaths |
| `joining-node` | Two leave and join | 15 ms; 36 ms on 24 nodes of 4 threads | none |

`flapping-node`, whose links drop every 3 s, has been run only on [a busy machine](slow-nodes.md). There too only its first two failures showed.

**24 nodes, at 100,000 transfers a second**

Add `--with 'rate=100000 clients=2400 accounts=10000000 then=payday/cached-ids.sql warmup=6 brief_audit=yes'`, which audits only the transfers.
Without a fault, each second's p99 is 15 to 50 ms. No run has shown these waits at 150,000 a second.

| Case | p99.9 of the 12 s | Longest wait | The p99 is as before after |
|---|---|---|---|
| `killed-coordinator` | 0.16 s | 0.23 s | 1 s |
| `silent-node` | 0.34 s | 0.49 s | 2 s |
| `silent-zone` | 0.85 s | 1.30 s, when the zone returns | 4 s; it was still high 4 s after the return |
| `stuttering-node` | 0.67 s | 0.96 s | 3 s |
| `distant-coordinator` | 0.94 s | 0.97 s | 3 s |
| `lossy-node` | 0.06 s | 0.11 s | it stays at 62 ms or less |
| `crashing-node seconds=12` | 0.32 s | 0.40 s | 1 s and 2 s; later deaths don't show |

**Overload**

| Case | Setting | Result |
|---|---|---|
| `flood` | 6 nodes; 3,000 other connections post 42,000 a second | A light client's p99 is 55 ms in the first second, and then 27 to 40 ms |
| `login-storm` | 24 nodes at 60,000 a second; the 5,000 TLS clients run on the same machine | They take 12 s. The p99 is 39 ms, and 69 ms in the worst second. |
| `busy-host` | 24 nodes at full speed; others take a third of each core | From 113,000 a second to 29,000, with no eviction. PostgreSQL goes from 24,000 to 22,000. |
