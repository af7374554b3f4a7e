# When a thread rests and relays

**Problem.** In the ledger's styles a third of the nodes' time was the kernel's, for 10 to 38 writes a transfer. The
[relay](relay.md) and [resting](resting-event-loops.md) would have gathered those, but were used only while most requests were
commits. Forcing the relay showed that this was the wrong sign: in *every* style it loses below about 14 busy clients a thread, and wins above.

Requests in flight don't show that point (9 a thread with 288 clients, 11 with 576), because half of a transfer's time is then spent in
its client, waiting for a core. **So a thread counts the clients that it has heard from in the last 50 ms** (`app/server/src/node/pace.rs`).
That replaced four thresholds on the mix of requests.

All figures are single runs of 4 to 6 s on a 32-core AMD EPYC whose host took up to 5% of the time, with 24 nodes unless stated. Runs of one setting
differed by a fifth, so only large differences count. A cell has thousands of transfers a second, and the p99 in ms.

| | `journal`, 288 clients | 576 | `touched`, 768 | `browse`, 192 | 384 |
|---|---|---|---|---|---|
| Direct, never resting (the larger counts on an earlier build and another host) | 39.9 (12) | 29 (32) | 48 (38) | 14.1 (24) | 12 (71) |
| Relay, rounds of 10 µs for each request in flight | 32.9 (14) | 52.1 (17) | 80.7 (15) | 10.4 (27) | 16.4 (40) |
| 25 µs | | 37.2 (26) | 77.8 (16) | | 17.0 (41) |
| 50 µs | | 48.1 (18) | 75.9 (18) | | |
| Writes a transfer, direct and relayed | 17 and 5.5 | 4.3 | 3.1 | 39 and 17 | 14 |

We took 15 µs. **The relay earns its place** on payday too: with neither it nor rests, an unoptimized build did 58,000 a second against 95,000.

## Many threads in one node

Payday on one node of 24 threads had been behind 24 nodes, and we suspected wake-ups and small log entries. Two things were wrong: its
threads were not pinned, and siblings *borrowed* a shard while it rested, which cut its batches up.

| With `CACHE 1000` | Transfers | Nodes' µs, user + kernel | `pgbench`'s µs | Sleeps | Writes to links |
|---|---|---|---|---|---|
| 24 nodes, four runs with settings that made no difference | 127 to 149 | 65 + 29 to 72 + 37 | 53 to 61 | 0.21 to 0.25 | 0.54 to 0.59 |
| 1 node of 24, not pinned | 110 (30) | 65 + 35 | 93 | 0.08 | 0.32 |
| 1 node of 24, a core for each thread (kept) | 132 (20) | 61 + 31 | 80 | 0.07 | 0.33 |

**What is left is the clients' sockets.** One node makes a third of the sleeps and half the writes, and yet spends as long in the kernel. So that time goes into
reading requests, writing answers and waking clients. And `pgbench` itself costs half as much again. Our reading is that the 15 clients of one of its threads
are answered together by a node of one thread, and one by one by a node of 24. A server can't tell which connections share a thread.

## Tried, or counted, and not kept

| Idea | Result |
|---|---|
| io_uring | Writing 300 bytes to each of 24 loopback sockets and reading them took 1.84 µs a frame with plain calls, and 1.82 with one ring call for all. A real frame costs 16 µs, in wake-ups and cold caches, which a ring does not save. |
| One log for a node | Its appends are those 0.33 writes. At most a twentieth to gain, for two more hops in each commit. Not built. |
| Rounds of 0.4 or 1.4 ms in place of 0.8 | 118 and 121 thousand: no better |
| Scheduler slices of 0.1 or 20 ms for the shards | 127 and 129 thousand: no difference |
| A relay that rests 0.1 ms | 144 thousand, but 87 with ordered ids against 95 to 118 |
| No pinning on 24 nodes | 106 thousand |
