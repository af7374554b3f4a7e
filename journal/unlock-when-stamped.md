# Passing on a hot row before the log is synced

**Problem.** A transaction that is open to its client holds a row from its UPDATE until its install:
a round trip to the client, then claims, timestamp and log. On the busiest fee account that is the
limit on the interactive style.

**Options** (reasoned; only the third was built).

1. *Release any lock when stamped.* The next locker would read a value that is not durable. That
   breaks an invariant, so `SELECT ... FOR UPDATE` still waits for the log.
2. *Let the next increment in when COMMIT is received.* The shortest hold: a third of the hops. But
   the follower could then commit first, or take a snapshot that misses its predecessor. Programs
   use `UPDATE counter SET n = n + 1` as a mutex, and would break without a sign.
3. *Let the next increment in when its predecessor is stamped and on its way to the log.* An increment
   reads nothing, and escrow already allows for a predecessor that fails. The follower's timestamp
   and snapshots are higher, so it behaves as if it had waited.

**Chosen: 3.** It saves the log's round trip and sync from each hold, about a third. The owner says
in its grant whether the row is in demand, so a cold row costs no extra message. With 24 nodes the
interactive style went from 14,900 a second at a p99 of 208 ms (`locked`) to 29,200 at 10 ms, and with
`--hot 100` from 1,459 to 3,447. Those are single runs; see [the first figures](first-figures.md).
