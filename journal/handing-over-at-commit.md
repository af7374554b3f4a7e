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
