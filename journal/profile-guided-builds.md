# Building with a recorded profile

**Problem.** A node's profile is flat. In the ledger's `journal` style no function of ours had more than 1.2% of the
time. A transfer passes through thousands of functions, each cold in the processor's caches after every wait. No
one change can do much about that, but a compiler that knows which paths are taken can lay all of them out.

**Result.** 24 nodes, 20 million accounts, `CACHE 1000`, pipelined, 10 s of `pgbench`, alternating on one 32-core machine:

| | Transfers a second | Nodes' µs a transfer, user + kernel |
|---|---|---|
| Without | 135,400; 141,000 | 83 + 38; 80 + 38 |
| With | 159,900; 129,100 (while the host took cores away) | 63 + 37; 70 + 47 |

**How it first shipped** ([since replaced](#a-fresh-profile-for-each-package)). `cargo build --release` must make the fast binary, with no second step.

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

## A fresh profile for each package

**The choice above was wrong.** The profile was 197 commits old before anyone noticed, the wrapper hid the warnings, and its one unit for
each crate made a first build take 7.5 minutes. So the script that was rejected is now `scripts/package`. It took 457 s on 32 cores, with a plain
build beside its first part: 158 to build, 168 to run 21 cases, and 131 to build again. Debian's `llvm-22` has the `llvm-profdata` for Rust 1.95.

24 nodes, 200,000 accounts, 3 s, in turn. A cell has transfers a second, and the nodes' µs in user + kernel mode. `parts` is not in the training.

| | `orm`, 96 clients | `parts`, 192 clients |
|---|---|---|
| Plain | 14,484 (685 + 668); 9,028 (798 + 939) while the host kept 15% | 34,290 (329 + 267); 32,698 (345 + 277) |
| Packaged | 17,510 (399 + 650); 18,455 (387 + 627); 5,678 (518 + 1,391) while the host kept 31% | 36,119 (230 + 295); 39,318 (223 + 281) |
| Plain, `incremental = true` | 14,604 (705 + 646); 14,088 (737 + 668) | |

So it saves about 42% of user time on what it was trained on, and 33% on another spelling of a transfer. That is more than the 10 to 23% of earlier runs
with fewer nodes. Our guess is that 24 processes on shared cores miss the instruction cache more.

**Build times,** on 32 cores, one run each:

| | From nothing | After a change to `query`; to `session` | Size |
|---|---|---|---|
| Without the profile and the wrapper | 154 s | | 345 MiB |
| **And without line tables** (chosen) | 136 s | 102 s; 75 s | 83 MiB |
| And `incremental = true` | | 69 s | |

**A rebuild in one minute is missed.** The critical path is `query` (11 s until the next crate can start), `ddl` (8), `session` (6), `server` (30) and the
program (45), whose last 30 s are ThinLTO on all cores. Incremental builds shorten the crates, but cost 3 and 8% of user time, so they are not the default;
`CARGO_PROFILE_RELEASE_INCREMENTAL=true` is there for whoever iterates. We had guessed that duplicate libraries mattered. They don't: only `pg_query` is on the
path, so they were left alone. Not tried: more units for `server`, and fewer instances of generic code, which is what would shorten ThinLTO.

## Why the package took 15 minutes

**One function.** With a profile, the connection's loop took in nearly all that it awaits, and came to 519 KB. One thread was still at its unit after 281 s, when all others had finished, and a sample had
82% in `LiveIntervals::extendSegmentsToUses`, below the register coalescer. (That this unit held that function is inferred.) `#[inline(never)]` on an `async fn` does not reach its body, so there is `await_apart!`.
The largest function now has 190 KB. If the build grows slow again, look at `nm -S --size-sort`.

**Code compiled twice.** An `async fn` is compiled in each crate that awaits it. So `session` and `server` each had a megabyte of `ddl`, and `server` had all of a connection. Boxed entry points end that.
The executor is still compiled in both `session` and `pgwire`.

| Seconds on 32 quiet cores, one run each | Counting build | Training | Second build | In all |
|---|---|---|---|---|
| Before | 197 | 171 | over 350 | about 900 |
| Both changes, no link-time optimization for counting, and four cases at a time | 148 | 58 | 152 | 358 |

The changes were not timed one by one, and nor was the plain build. The training now also has nodes of one thread, a crowd on a million accounts, and the feed.

## BOLT

[An early trial](the-statement-path.md#bolt-and-one-unit-of-code-for-each-crate) had gained a tenth. The package now counts once more, in the finished code, and BOLT lays that out.
24x1 with 100,000 accounts, three alternating runs of 3 s. A cell has thousands a second, the nodes' user µs, and the share of time that the host kept. `parts` is in neither training.

| | With the profile | And BOLT |
|---|---|---|
| `payday`, 1,440 clients | 126 (86) 5%; 135 (81) 2%; 138 (80) 1% | 108 (88) 12%; 134 (78) 2%; 145 (73) 0% |
| `orm`, 120 | 18.4 (376) 5%; 11.9 (426) 17%; 18.5 (362) 4% | 17.0 (341) 8%; 20.8 (310) 0%; 20.5 (307) 2% |
| `parts`, 192 | 28.3 (261) 12%; 14.7 (304) 30%; 37.9 (214) 0% | 33.6 (208) 6%; 39.4 (184) 0%; 39.1 (190) 0% |

So it saves 11 to 15% of user time in `orm` and `parts`. In `payday` it saves 4 to 9% in the quiet runs, which is near the noise. Reports and loads were not timed.
The package takes 677 s in place of 421, and the program has 160 MB. Without the compiler's profile, BOLT alone saved 24% in `payday` and 36% in `orm`, on four nodes.

Ninety cluster tests passed on that last program, among them those of TLS and encrypted stores. A panic that a debugger caused in a hot function ended only its session.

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
