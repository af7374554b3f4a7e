# Fewer frames for a transfer that is sent a statement at a time

**Problem.** On 24 nodes of one thread, `orm` took 20 frames, 0.89 log appends and 92 system calls, and more time in the kernel than outside.
A node has about four clients at the limit on the p99, so next to nothing is batched: every message is a frame, a write, a read and a wake-up.

## The count, and the floor

Messages between nodes. One in 24 stays on its own node.

| | `orm` | Floor | Interactive payday | Floor |
|---|---|---|---|---|
| The two accounts' locks, a statement each | 4 | 4 | 4 | 4 |
| The drawn id | 2 | 2 | 2 | 2 |
| The lock on that id | 2 | 1, by way of the coordinator | 2 | 1 |
| The unique request, and two entries' keys | 6 | 6 | | |
| The index entry | | | 2 | 2 |
| The timestamp | 2 | 2 | 2 | 2 |
| Installs, which had frames of their own | 6 | 0 | 4 | 0 |
| Their answers, which rode along already | 0 | 0 | 0 | 0 |
| **Worth a frame** | **22** | **15** | **16** | **11** |

An INSERT must report a duplicate itself, so each unique key costs a round trip within its statement. An index entry has another owner than its row, so asking
for both together saves a wait and no frame. **So seven frames can't be had by leaving out messages,** only by rounds that carry two messages to a peer.

System calls for `orm` on 11 nodes with 176 clients, where rounds do batch (`0f2cabe1`, by `perf`): 16.1 for the client's eight statements, which is their floor,
since a socket is never read twice; 24.5 writes and reads of links; 5.0 waits and 5.4 polls of epoll; 1.3 rests; 3.8 in the relay; 3.0 in the stores for appends, and 1.9 for
syncs; 0.6 for watchdogs and timers. We had expected needless wake-ups in the stores, and found none.

## Each change by itself

Switches in one build (`0c161b1c`), 24 nodes, single runs of 3 s. The host was noisy enough to change `orm`'s rate fourfold, so only its counts are given.

| | `orm`, 144 clients: frames | Writes | Appends | Interactive payday, 240: frames | Writes | Appends | Nodes' and stores' µs |
|---|---|---|---|---|---|---|---|
| Before | 19.8 | 22.8 | 0.86 | 12.6 | 14.5 | 0.63 | 814 |
| **Installs always wait for a ride** | 17.6 | 20.6 | 0.85 | 11.1 | 13.1 | 0.66 | 784 |
| **Commits share the sequencer's log** | 19.9 | 20.9 | 0.11 | 12.2 | 12.6 | 0.11 | 734 |
| Both, and the next | 16.2 | 16.9 | 0.12 | | | | |
| No second poll in a round | | | | 12.8 | 14.8 | 0.65 | 841 |
| No answering before the SQL runs | 19.6 | 22.6 | 0.87 | | | | |
| All three, with the relay from four clients a thread | 16.5 | 10.6 | 0.19 | 10.9 | 8.9 | 0.6 | 1,028, in a noisy run |
| All three, with rests of 35 µs a request and no relay | 15.8 | 16.5 | 0.15 | | | | |

The two in bold were kept. The last two rows cut `orm`'s kernel time from 631 µs to about 505, without a higher rate. They deserve runs on a quiet host.

**Installs.** They did linger, but only above eight commits in a tick, which no interactive style reaches on 24 nodes. The sign is now the number of operations. Lingering could also keep a
waiter for 8 ms, so an owner now tells a holder that someone waits. One who comes after the commit is durable still loses a round trip.

**One log.** A commit asked the coordinator for a timestamp, and then wrote to three stores. The path that chains use takes the same hops, and shares the appends.
Its cost was a recovery: one shard would have replayed everyone's writes, with no owner to vouch for them. So each shard keeps a copy of what it has forwarded. If the coordinator itself dies, its
log is still many times longer to read. An interactive commit with claims gives up its early timestamp for this, and so waits a round trip more.

| Not built | Why |
|---|---|
| The third copy of an append, sent later | It saves a third of what sharing saves, and leaves commits on two copies for longer |
| A timestamp that is taken beside the last statement's lock | A snapshot from before the COMMIT would see the commit |
| The id's lock by way of the coordinator | One frame in 16, for a coordinator that must know how keys are made |
| io_uring | It hides system calls, and [saves no time](crowded-threads.md) |

## Together

`f5bba8be` against `6ef308a0`, in turn, on 24 nodes: three runs of 2 s each, of plain release builds. The host kept up to 18% of the time, so rates and CPU say little.
The whole machine's wait for processors was 6, 54 and 41 s before, and 43, 45 and 60 s after.

| | A second | Frames | Log appends | System calls | Nodes' and stores' µs |
|---|---|---|---|---|---|
| `orm`, 96 clients, before | 15,134; 7,188; 9,043 | 20.6; 21.1; 20.0 | 0.93; 0.91; 0.88 | 95; 96; 94 | 1,464; 2,333; 1,957 |
| after | 8,404; 11,857; 13,666 | 19.4; 17.2; 16.4 | 0.70; 0.19; 0.13 | 86; 90; 78 | 2,034; 1,607; 1,433 |
| Interactive payday, 192, before | 22,983; 13,425; 15,546 | 13.2; 13.3; 13.0 | 0.68; 0.61; 0.60 | 58; 60; 60 | 894; 1,189; 1,090 |
| after | 25,102; 24,309; 18,000 | 11.0; 10.3; 11.8 | 0.11; 0.11; 0.24 | 53; 50; 56 | 781; 764; 952 |

So frames end within a tenth or so of their floor once a shard counts as busy, which in `orm`'s slowest run it mostly did not. CPU is far from halved. The time of a recovery under a shared log was not measured.

**What limits `orm` is not frames.** From 144 clients to 240 its rate stayed at 14,000 and its p99 went to 300 ms, with a quarter of the machine idle. We take that to be its
hottest fee account, which `UPDATE ... RETURNING` holds until the commit is durable.
