# Cold caches, and who gets a core

**Problem.** A node spent about 100 µs of user time on a transfer, in a profile with no peak. And at the
highest throughput a quarter of the cores were idle, while the event loops waited for one.

A pointer chase showed why the profile is flat. On this virtual machine a miss costs 200 ns, and the
shared cache keeps little for long. Even one node on a core of its own, with 50 clients, missed on each
connection's state. So the time is hundreds of misses, not instructions.

All figures are for 24 nodes and `pgbench`, single runs of 4 s, in pairs on one machine.

| Tried | Nodes' user time, µs a transfer | |
|---|---|---|
| Take a batch of operations down their pointers together, with prefetches (`compute/cache/src/warming.rs`); the same for routes, checkpoints and connections | 86 to 70 on a busy host; 73 to 66 and 70 to 67 on a quiet one | kept |
| A sorted vector in place of a B-tree for a page's locks and recent changes; fold an index page only for eight new keys | not measured alone | kept |
| The program's code in huge pages | 92 to **110**: each process then has its own copy to miss on | no |
| jemalloc; glibc's allocator | 101 to 112; to 124 | no |
| A stack of recently freed blocks in front of mimalloc | 70 to 66, and 68 to 67 | no: within the noise, and `unsafe` |
| Spinning idle threads, so that no virtual core halts | the same, and less throughput | no |

**Who gets a core.** Closed-loop throughput hardly depends on this, but the tail at a fixed offered rate
does: one node that falls behind is a twenty-fourth of all transfers.

| At 110,000 to 125,000 offered | p99 at the client | Commits over 10 ms in the node |
|---|---|---|
| All processes in one session | 172 ms | |
| Each in its own, which Linux schedules as a group (kept) | 40 to 65 ms | 11.5% |
| The same, with the nodes' groups made lighter | 184 ms | 76% |
| Own sessions, and each loop on a core of its own (kept: `--core-share`) | 23 to 28 ms | 1% |

We had turned pinning down before, for fear of two clusters on one machine. A share of the cores answers
that: three nodes get a third of the machine each, and only a crowd gets single cores.

What is left of that tail is in `pgbench`, whose hundred threads now share one group.

**What pinning costs.** A loop with a core to itself never waits for one, so it never rests unless it uses
the relay. With `deferred` interactive transfers it woke 9,500 times a second and spent 298 µs a transfer in
the kernel, against 1,900 and 187 unpinned. Throughput was the same (46,400 and 44,400), but the day's mix
now has a p99 of 25 ms where it had 15, and this is the first suspect. We tried resting whenever a pinned
loop ran for over 65% of the time. In two alternating pairs the day's p99 fell from 38 and 33 ms to 30 and
25, at the same throughput, but default interactive transfers fell from 21,300 and 25,600 a second to 13,200
and 14,600. It was not kept. This is open.
