# Shedding overload at the door

**Problem.** With 1,500 clients of payday on three nodes, one that sent ten transfers a second had a p50 of 1,036 ms. With `orm` it was 3,092 ms.
Every step of a transaction waited behind a step of all the others, with its locks held.

| Option | Verdict |
|---|---|
| A fixed number of transactions for each thread | It needs a setting, and idle transactions can fill it for ever. Reasoned. |
| A limit that follows latency, as in TCP Vegas | It takes a distant client or a slow disk for a queue, and throttles a thread that is idle. Reasoned. |
| Probing for the limit with the most throughput | Each node gains by taking from the others, so all limits rise. Reasoned. |
| No limit, but new transactions only when the thread is idle | A BEGIN costs nothing, and its statements come later, so far too many get in. Reasoned. |
| **A limit only on evidence of a queue inside**: a saturated thread, or one jammed row | Built. [The README](../crates/app/server/src/node/README.md#when-clients-want-more-than-there-is) has it. |

**Fairness is by pauses, not by rate.** Among 3,000 connections of `orm` an equal share is five transactions a second, which is less than a light client wants.
What sets that client apart is that it is often idle. A flood that pauses just as much can't be told from it, and then all wait alike until their credit is spent.

## Measured

Three nodes on four busy cores, single runs of 4 s, 1,500 clients and nine modest ones. Rates drifted twofold with the host, so only waits are given, in ms.

| | The modest clients' p50, p99: before | After | Their p99 without the flood |
|---|---|---|---|
| payday | 1,036; 2,070 | 21; 38 | 31 |
| `orm` | 3,092; 5,555 | 26; 79 | 37 |

24 nodes on 32 cores, plain release builds, `modest=24`, single runs of 4 s that began 3 s after the flood. A modest client has one connection and random arrivals, so its p99 includes waits behind itself.

| | A second | Modest p50; p99 | The best rate of that build, in other runs |
|---|---|---|---|
| payday, 5,000 clients | 166,600 | 15; 83 | this one |
| `orm`, 3,000, at first | 12,500 | 10; 3,017 | 13,900 |
| `orm`, once preparing passed the queue | 15,600 | 8; 59 | 15,500 |
| Interactive payday, 3,000, then | 24,300 | 7; 716 | 33,700 |
| **`orm`, as kept**, from 4 s after the flood | 16,000 | 8; 51 | 17,400 |
| **Interactive payday, as kept**, likewise | 30,500 | 6; 29 | 34,400 |

## Wrong guesses

- **That a request which only prepares could queue like any other.** pgbench prepares synchronously, and so stops all the clients of its thread. If one of those holds
  the hot row, the jam lasts until the door gives up on it. We found that by reasoning. With it, and others' changes, `orm`'s modest p99 went from 696 ms to 59.
- **That all waiting shows greed.** One stall gave a modest client a backlog, so it never paused again, and stayed in the long lane. A transaction now costs at most 15 ms of credit.
  With 50 ms, and a limit that goes on falling during a jam, that p99 had gone from 3,017 ms to 696.
- **That the limit should fall by a quarter at each jam, and grow back quickly.** In a model of 24 threads (`admission/tests.rs`) that gave 26,900 a second, and nine in ten waits for a hot row were under 27 ms.
  A tenth, slower growth and a threshold that is less kind to the greediest thread gave 30,200 and 23 ms.

## Logins

The node's own certificate used P-384, rcgen's default. Its signature was about half of the 2.9 ms that a login with TLS cost the node. It now uses P-256, and a busy node spreads a storm over 3 s.

**The goal of 40 ms is missed on one machine.** At 90,000 transfers a second the p99 was 15 ms. Then 5,000 logins took 7 s, the rate fell to between 47,000 and 80,000, and the backlog reached 2 s.
pgbench itself spends 7 to 9 ms on a login, several times what the node does, on the same cores. A scheduling group of the lowest weight for it left 1.3 s, and short slices for the shards changed nothing.
Under `chrt --idle 0` the rate stayed above 81,000 and the p99 reached 331 ms. The kernel takes a core with only such threads for idle, so we suspect that it otherwise wakes clients and stores on the shards' cores.

## Other programs on the cores

`hog:cores:20/60` takes each core at real-time priority for 20 ms in 60. Single runs, in thousands a second:

| | Alone | Beside the hogs | With the shards unpinned |
|---|---|---|---|
| payday on 24 nodes | 120 (with more accounts) | 33 | 38 |
| `orm` on 24 nodes | 14 | 4.0 | 3.3 |
| payday on one PostgreSQL, Debian's | 28; 24 | 18; 10 | |

**Missed:** we keep under a third, and PostgreSQL about half, or nine tenths in [a later run](../docs/faults.md#measured). A transfer needs some eight threads in a row, and the relay and a log's thread are in nearly all of them. Unpinning was not kept, since it costs a sixth
when the machine is calm. Not tried: a watchdog that moves a thread which is runnable but not running.
