# Building with a recorded profile

**Problem.** A node's profile is flat. In the ledger's `journal` style no function of ours had more than 1.2% of the
time. A transfer passes through thousands of functions, each cold in the processor's caches after every wait. No
one change can do much about that, but a compiler that knows which paths are taken can lay all of them out.

**Result.** 24 nodes, 20 million accounts, `CACHE 1000`, pipelined, 10 s of `pgbench`, alternating on one 32-core machine:

| | Transfers a second | Nodes' µs a transfer, user + kernel |
|---|---|---|
| Without | 135,400; 141,000 | 83 + 38; 80 + 38 |
| With | 159,900; 129,100 (while the host took cores away) | 63 + 37; 70 + 47 |

**How it ships.** `cargo build --release` must make the fast binary, with no second step.

| Option | Verdict |
|---|---|
| A script that builds, trains and builds again | Whoever just runs Cargo gets the slow binary, and each build needs a cluster. |
| `-Cprofile-use` in Cargo's configuration | It needs an absolute path, and would reach debug builds. |
| **A committed profile, and a small wrapper round rustc** | Chosen, as Go does with `default.pgo`. |

A stale profile is harmless: a function that has changed is compiled as if there were none. But Cargo puts a hash of
all dependencies into every symbol, so one new dependency would silently void the whole profile. The wrapper replaces
that hash with the package's name and version.

**What it costs.** 4.5 MB in the repository for each recording, and a longer release build, since each crate is one
unit. Code that the training never ran is left out of the profile, and so is compiled as before, not as cold. The
training (`scripts/record-profile`) has every style of transfer, reads, loads and reports.

## Fewer futures for a statement

A call graph of the same style gave SQL a third of the time, much of it in allocating and copying futures of 1 to 2 kB.
Each operator made one to give its only row, and another to say that there were no more. Now an operator that has given
one row is asked without a future whether it has ended. `SELECT INTO` and `PERFORM` no longer open a cursor or describe
their row anew, and a list of calls runs with no operators. This is within the figures above; it was not timed alone.

## Memory

With `--cache-mib 900`, a node that had filled its cache took 1,260 MiB, and 1,350 while loading. On the way there it
grew by 1.22 bytes for each byte of pages, so no fixed allowance could hold for a large cache. Pages now get four fifths
of `--cache-mib`. Shrinking the cache whenever the process is too large was the other way, but one big sort would then
empty it.

The same load now peaks at 1,116 MiB.

A node of four threads with `--cache-mib 512` still reached 998 MiB in a bulk load, because mimalloc keeps freed memory for 4 s.
A shorter delay for good would cost page faults under every load. So the node has it given back only while it is 128 MiB beyond its cache.
That load then peaked at 764 MiB; three nodes with 256 at 489 (508 before); and 12 threads with 3,072 at 3,067.

## Bursts

We looked for the bursts of earlier long runs with `benchmarks/measure --bursts`, and did not meet them. At 150,000 a
second for 60 s (`tidepool workload`, `CACHE 1000`, with the profile) the p99 was 14.8 ms and the p99.9 20.5, with 30% of the
machine idle. Splits, page writes and syncs were level. The worst seconds, at 17 to 24 ms, were mostly those in which
the host took 1 to 3% of the time. So the likeliest cause of the old bursts is that there was no slack. Five minutes
were not run.
