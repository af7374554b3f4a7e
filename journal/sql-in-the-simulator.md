# SQL in the simulator

**The problem.** The core held under the simulator and under outside fault tests. The layer above it, which
the simulator did not run, gave wrong answers: a STABLE function summed a table to 0 beside REINDEX, an
evicted node answered with a stale row, and two sessions held one advisory lock.

| Option | Verdict |
|---|---|
| Seeded faults on real processes | `blackbox` is close to that. A run takes minutes, a lease is a real second, and a failure does not replay. |
| Drive `Session` from simulated clients | Replays. But the loop that holds output back and runs a transaction again lies in `pgwire`, so we would have tested a copy of it. |
| **The shipped connection loop over a pipe** | **Chosen.** It took one more kind of stream in `Socket`. |

**Replaying.** SQL uses tokio's tasks and timers, and we kept them rather than thread a clock through five
crates. Each process's `LocalSet` is one task of the simulator, and tokio's clock is stopped and moved by
hand. Three places read the real clock to decide something, and now read tokio's. Parsing a text over 4 KiB
and spilling to a file use other threads, so the workload does neither.

**Judging.** The older checkers take the order of commits from the logs, and so must change with the commit
protocol. These use only what an application could. A ledger is its own witness: every entry has a version,
so the final table says what each read may have shown. Even a transaction that fails tells us something,
because the version in its RETURNING names another's commit, which must have lasted.

**Wrong guesses.**

- The first three failures, one of them a corrupt index, were the simulator's own. The ideal stack let the
  schema version start again with each incarnation, which no client had lived long enough to see.
- We began with one wide mix of jobs, as for the engine. The lost advisory lock then took 398 seeds to find,
  since its two holders seldom met. With *themes*, a few jobs that get in each other's way, it took 38.
- A node that wrongly skipped a leaf of the queue was not caught, because no message ever arrived behind the
  head. A fifth of them are urgent now.

**What it found.** In seed 200398 a follower in a chain got 08007, and with it the rows that had been held back,
which rested on a commit that never became durable.

**The defects, planted again.** The first seed that failed, from 0:

| Bug | Seed | Rule | Bug | Seed | Rule |
|---|---|---|---|---|---|
| sql-advisory-lock-lost | 38 | exclusion | sql-overload-defeats-check | 0 | constraint |
| sql-answer-before-verifying | 0 | exclusion | sql-rerun-after-unknown | 29 | retry |
| sql-copy-skips-domain-check | 5 | constraint | sql-row-counted-twice | 35 | index |
| sql-declare-misses-ddl | 30 | error | sql-sequence-in-blocks | 0 | sequence |
| sql-duplicates-after-alter-type | 0 | constraint | sql-stable-function-misses-rows | 49 | snapshot |
| sql-held-cursor-skips-trigger | 0 | constraint | sql-stale-read-after-eviction | 75 | newest |
| sql-index-build-hides-deadlock | 38 | liveness | sql-vacancy-not-revoked | 68 | queue |
| sql-literal-follows-time-zone | 0 | constraint | | | |

**Not covered.** Logins, cancel requests, temporary tables, partitions, and loads or transactions so big that
they go private or spill. A statement that computes for long takes no simulated time, so limits on time and
memory are left to the tests of real clusters.
