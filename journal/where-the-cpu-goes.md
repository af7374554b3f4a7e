# Where the CPU goes, and what did not save any

**Problem.** The first working version did 110,000 pipelined transfers a second with 960 clients, and
153,000 with 1,920 at a p99 of 28 ms. With `pgbench` as the client it did 84,000.

All figures are for 24 nodes on one 32-core virtual machine, 2 million accounts, single runs of 4 s.
The same settings varied by a tenth from one machine to the next, so compare only within a table.

**The profile** is flat and cold. Half of a node's time is in the kernel, sending: about three frames
for each transfer, and one answer to the client. The largest function of our own was the search of a
page, at 6%; everything else was under 4%. No run ever had more than 25 cores' worth of CPU.

| µs of CPU a transfer | client | nodes, user | nodes, kernel | stores |
|---|---|---|---|---|
| `tidepool workload`, 1,200 clients | 22 | 72 | 64 | 13 |
| `pgbench` (which chooses TLS), 1,200 clients | 77 | 81 | 56 | 16 |

**Kept.**

| Change | Effect |
|---|---|
| Search a page by the heads of its keys, guessing the slot | from 6.3% of a node's time to 2.4% |
| A busy node's installs wait for a frame that is going anyway | 100,000 to 109,000 a second; kernel time from 71 to 63 µs |
| Rest between rounds while CPU is short (`pace.rs`) | 77,000 to 110,000 with 960 clients |
| Reno in place of the system's default, BBR, on loopback links | 110,000 to 112,000: within the noise, and it costs nothing |

**Tried and removed.** The code is in commit `24a8337`. We had counted six rests in a row in each
commit, and expected a fifth more throughput from reading input between rests while pacing only the
frames to peers. We also thought that the coordinator, which is on every commit's path, was the
slowest node.

| 1,200 clients | `workload` | p99 | `pgbench` | p99 |
|---|---|---|---|---|
| as it is | 150,700 | 20.6 | 106,900 | 24.3 |
| the coordinator is home to no page | 151,700 | 20.1 | 107,900 | 26.1 |
| and input is read twice a round | 144,000 | 20.4 | 106,700 | 24.8 |
| and rounds of 2 ms | 145,400 | 18.7 | 100,500 | 24.9 |
| three times, rounds of 2.5 ms | 151,800 | 19.1 | 105,000 | 23.8 |
| once, rounds of 0.8 ms | 145,000 | 19.7 | 109,300 | 25.1 |

Nothing moved, not even the count of frames. Our reading is that at peak the loops hardly rest at
all: a round is as long as its work. Of a commit's 7.2 ms, 1.5 ms went to the timestamp and 2.3 ms to
the log.

One log entry in flight instead of two gave 4% more at a p99 3 ms worse. Pinning each node to a core
left throughput as it was and took 3 to 5 ms off the p99; it is not the default, because two clusters
on one machine would then share cores.

**Later.** [A relay](relay.md), [early timestamps](early-timestamps.md) and [prefetching](cores-and-caches.md)
did save some, and `up` now pins. So did [a recorded profile](profile-guided-builds.md).
