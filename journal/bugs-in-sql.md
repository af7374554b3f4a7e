# A bug in SQL costs a session, not a node

**Problem.** Any panic aborted the process, and `EXECUTE p($1)` by any role found one. A domain that
checks itself grew a node by 0.5 GB a second. A trigger that fires itself never got 54001. One expression
ran for 16 s under a timeout of one.

## Panics

| Option | Verdict |
|---|---|
| A process for each session, as in PostgreSQL | It is the only cure for a stack overflow too. But a transfer's speed comes of calling the node directly. |
| Unwind everywhere, and catch at the task | A session calls into the node, so a broken assertion in a protocol would be survived. |
| **A flag for each thread, which the panic hook reads** | Chosen. SQL sets it, and every call of the engine clears it (`compute/txn/src/panics.rs`). |

The hook aborts before anything unwinds, so no destructor ever sees a protocol's broken state. The session
ends, and not just its statement, because nothing says which of its fields are still right. It keeps the
answers to transactions that have committed, and takes back those that rested on a guess.

## Timeouts

The timeout was a timer on the statement's own thread, so it fired only if the statement yielded. Now the
main thread looks at all deadlines ten times a second. Reading the clock in each function call was the other
way; it would cost every session that sets a timeout, which is most of a bank's.

The interrupt used to be a field of the functions' context, which the parser, the binder, constant folding and
the arithmetic of numerics never see. It is now found through the thread (`Interrupt::check_current`).

We wrote 92 hostile statements and ran each under a timeout of 0.5 s. With the new timer and the plainest loops cured, 22 still ran
for over 1.3 s. They fell into four kinds:

| Kind | Example | Cure |
|---|---|---|
| A long loop in one call | `log(1 + 1e-16000, 7.5)`; `regexp_count` | look at the interrupt in the loop |
| Small in memory, huge as text | an array of `1e-16383` | a numeric counts for what it costs to print |
| One step of a library | `~ '[ab]*a([ab]{255}){20}c'` on megabytes | refused, by the pattern's size with repetitions written out |
| Parsing 100,000 terms | 1.6 s and 730 MB | the session stops waiting; at most two such parses run at once |

Not cured: one linear pass over a 64 MiB value can't be interrupted, and the slowest took 1.4 s in all.

## Depth

The guard on calls asked how much stack was left. But deep plans move to a new stack when they run short, so
there always was enough. Calls may now use only the thread's own stack, and 3,000 levels. A stored expression
is bound by a binder of its own, which now inherits the depth, and a count of all parts bound so far: thirty
domains that each name the last one twice are not deep, and would never finish.

## Fuzzing

[`sqlfuzz`](../crates/testing/sqlfuzz/README.md) has had about 20,000 scripts so far, on a busy machine at 10 to 30 a
second. They found two ways to get XX000, with `has_column_privilege` and its kin and with a procedure whose query has
no row, and no panic. libFuzzer's default schedule took half of the time, since a script reaches so much code, and is off.

With the fixes for `EXECUTE p($1)` and the recursive domain taken out, replaying `findings/` reports both, as a panic and
as memory. But **the search did not find either by itself**, in two runs of 5,000 and 6,000 scripts. It needs hours, and
has not had them. A trigger that fires itself would not be a finding at all, since it heeds its interrupt.
