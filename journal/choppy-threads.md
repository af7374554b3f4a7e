# What the runtime costs an interactive transfer

**Problem.** In `orm` on 24 nodes the kernel had 45% of the nodes' time. Half of that was falling asleep (14%) and waking others (9%), about ten times a transfer. Most of the rest was TCP.
tokio, the hub, the links and the clock together had 9%, and no function of theirs had half a per cent. So an event loop of our own could save about 4%, and was not built.

All figures are of plain release builds on a 32-core AMD EPYC. The commits "Try spinning, other rests and no pinning, behind switches", "Try rests, upkeep and placement on cores, behind switches that take turns"
and "Try choppy rests and short slices, behind switches" have the code. A cell has thousands a second, the p99 in ms, and the nodes' µs.

| Single runs of 3 s | `orm`, 96 clients | 192 | Interactive payday, 336 |
|---|---|---|---|
| Before | 10.5 (23) 1,628 | 13.9 (37) 1,357 | 31.3 (22) 652 |
| Spinning for 40 µs before a sleep | 12.0 (15) 1,767 | 12.6 (35) 1,660 | |
| Spinning for 400 µs, with yields | 7.9 (28) 2,931 | 9.3 (56) 2,479 | 22.7 (37) 1,022 |
| Rests, and the relay, from three clients a thread | 7.2 (20) 1,560 | 12.7 (33) 1,101 | 30.0 (22) 548 |
| Rests of 40 µs a request, without the relay | 13.5 (12) 1,280 | 15.9 (30) 1,109 | |

The last row looked like a gain of a fifth, and most of it did not last. We then let the settings take turns within one run, three times for 0.75 s each, on a later build in which the coordinator has less to do:

| | Before | Resting | Sleeps a transfer |
|---|---|---|---|
| `orm`, 120 clients | 15.5 (19) 1,282 | 14.5 (15) 1,235 | 8.4 to 5.6 |
| `orm`, 192 | 13.0 (45) 1,411 | 13.2 (44) 1,227 | 8.9 to 5.3 |
| Interactive payday, 144 | 25.6 (11) 807 | 22.6 (10) 732 | 5.6 to 3.6 |
| Interactive payday, 288 | 30.5 (19) 677 | **33.7 (17) 552** | 4.6 to 2.4 |
| `browse`, 144 | 12.4 (19) 1,753 | 11.5 (18) 1,833 | 6.0 to 4.6 |
| `journal`, 144 | 29.7 (7) 695 | 27.0 (8) 696 | 1.9 to 1.7 |

**So a thread rests from eight clients, and only while it wakes over 2,600 times a second.** That saves 13 to 18% of its CPU there. The runtime's cost is not halved.

| No gain, in the same kind of runs | Payday, 1,440 clients; 120 before |
|---|---|
| The stores and the nodes' other threads confined to the cores that no shard has | 122 |
| The clients too | 93 |
| `SCHED_BATCH` for the stores' page lanes | 121 |
| No second poll in a round | 117, with more sleeps |
| Rounds of 1.2 ms | 108 |
| No relay | 109 |
| Slices of 0.5 ms for the shards | 128, but `orm` lost 5% |

**TLS** cost the nodes 7% in payday (180 against 169 µs), in one pair of runs. In `orm` the difference was within the noise.
