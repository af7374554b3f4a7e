# Handing a hot row over when COMMIT arrives

**Problem.** With [the unlock at the timestamp](unlock-when-stamped.md), an open transaction's increment held its row for six hops: the grant,
two to its client, two for its claims and timestamp, and one to the owner. The floor is four, since the last holder's COMMIT must come before the next grant.

| Option | Hops | Verdict |
|---|---|---|
| Take the index entries' locks while the client thinks | 6 | Reasoned. The timestamp still takes the same round trip, which the claims only shared. It also needs locks that savepoints must undo. |
| The coordinator tells the owner when it issues the timestamp | 5 | Reasoned. Only for a commit with no claims left. |
| Grant at COMMIT, and have the coordinator order the two requests | 4 | Reasoned. It orders timestamps, but not a successor's locks against claims that are still on their way. |
| **Grant at COMMIT, and hold the successor's next request until its predecessor is stamped** | 4 | Built (`compute/node/src/transactions/handover.rs`) |

The successor asks the predecessor's node, so the owner keeps no waiter for it, and after an eviction it just asks again. The answer comes
at the same hop as its own client's COMMIT.

**Three traps.** A later lock in the same request could be granted before the predecessor's claim on that row, so only a request's last lock is handed over.
After an eviction two transactions hold one row exclusively, and must both get it back in either order. And the wait is an edge for the deadlock
detector, though only commits whose remaining claims are index entries hand over.

**The simulator did not get there by itself.** In 400 seeds no handover met an eviction, and two of three planted bugs were missed in 1,000. With two ambushes (`client/handover.rs`) all three are caught within 300.

**Measured,** with a switch in one build (`0c161b1c`), 24 nodes on 32 cores, interactive payday, single runs of 3 s:

| | Without | With |
|---|---|---|
| `hot=100`, 48 clients, `--round-trip-us 200`, which added 441 µs there | 1,157 a second | 1,380 |
| `hot=6`, 240 clients, loopback | 24,297 (p99 23.1 ms) | 26,781 (19.7) |

The hottest row takes 37% of those: 510 a second, or 1.96 ms for four hops. The delay accounts for 0.88 ms of that. We guess that the rest is the waking
of idle cores, for the server and for the processes that delay each packet. It costs three frames more for each handover.

**Three later pairs of runs disagree.** They set `f5bba8be` against this and [the savings of frames](fewer-frames.md) together, in turn, for 2 s each, with `hot=100` and 48 clients.
The delay added 135 to 288 µs to an idle round trip.

| | Transfers a second | Time that the host kept |
|---|---|---|
| Before | 2,010; 1,703; 1,995 | under 1% |
| After | 1,628; 1,360; 1,324 | 4%; 7%; 11% |
| After, with both tables of totals declared to defer their increments (`6ef308a0`, not merged) | 3,507; 3,943; 4,125 | 4%; 3%; 6% |

The median rose too, from 8 ms to 13 or more, though most transfers don't touch the hottest row. That points to the host, but we have not shown it, and **a loss is not ruled out**.
Either way the hottest row took 490 to 740 updates a second, where 1,400 are wanted. The next step is the switch of `0c161b1c` on a quiet host, with a delay that needs no process.
