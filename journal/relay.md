# A relay for small frames

**Problem.** A quarter of all CPU went into the nodes' socket calls: 2.8 frames to peers for each
transfer, each a write, a read and usually a wake-up. Among 24 nodes there are 552 directions, so at any
latency that we can afford a frame holds only two or three messages.

| Option | Writes in a round | Verdict |
|---|---|---|
| Direct links, longer rounds | 552 | What we had. It is paid for in latency. |
| A grid: each node talks to its row and its column | 192, but two rounds a hop | Reasoned: little gain at equal latency. |
| Shared memory between nodes on one machine | none | Not plain TCP, and of no use to a real cluster. |
| **One thread that passes on everyone's frames** | 48 | Built. |

The links already number and resend their frames, so the relay needs no guarantees. They only had to
learn to hold frames that arrive early, and to go direct when they make no progress.

**A wrong guess.** We expected a seventh more throughput, and at first got none: 94,700 against 94,400 a
second with `pgbench`. The nodes' kernel time did fall, from 61 to 35 µs a transfer, but two more cores
stood idle. Each hop had become longer, and 1,200 clients no longer kept the machine busy. It paid only
once [a round trip had gone](early-timestamps.md) and the nodes' own work had shrunk.

24 nodes, 30 million accounts, `pgbench`, pipelined, 1,440 clients, runs of 4 s on a quiet machine:

| | Transfers a second (p99, ms) | Nodes' kernel time, µs |
|---|---|---|
| Direct, resting 0.8 ms | 146,800 (18.0); 132,400 (19.1) | 48 to 54 |
| Direct, resting 1.5 ms | 140,400 (19.0); 142,600 (17.7) | 50 |
| Relay in rounds of 0.2 ms, nodes resting 0.8 ms | 140,900 (18.8); 164,000 (15.1); 154,700 (16.0); 150,900 (17.4); 143,900 (18.4); 153,100 (16.7) | 28 to 30 |
| The same with a relay that never rests and wakes first (kept) | 161,000 (16.8); 161,000 (18.5) | 31 to 32 |

At an offered 130,000 a second the relay's p99 was lower in each of two pairs: 67 against 229 ms, and 218
against 377. Those runs were too short to work off `pgbench`'s start.

**What it costs.** A hop takes about 1.1 ms, and a transaction that makes several in a row loses. The
whole day's mix fell from 43,200 to 27,600 a second, and with a cheap client that leaves cores idle even
pipelined transfers did better without it. So `--relay auto` uses it only on one machine, while a flush
reaches five peers or more, and while most requests are commits. One relay serves the whole cluster.
[The last two conditions were replaced later](crowded-threads.md).
