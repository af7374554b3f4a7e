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

**The first [`sqlfuzz`](../crates/testing/sqlfuzz/README.md)** only changed the tests' scripts. In 20,000 of them it found two ways to
get XX000, and no panic. With the fixes for `EXECUTE p($1)` and the recursive domain taken out, it found neither in 11,000. We
thought that it needed hours. It had three other faults:

- **Its scripts were long, and each had its own names.** A defect needs two definitions to meet, or one to name itself. Half of the
  scripts now come from a grammar, with a dozen names that any place may get. Its rules are general, but we wrote them knowing the defects.
- **It could not see harm to others.** One session has no frame to overflow and no neighbour to hold up. Now it checks what a page's
  owner would spend and send, and the size of definitions. A script that keeps taking memory is left to reach the limit.
- **It lost time and findings.** libFuzzer's `-fork` spent three quarters of the time on merging. And after a stack overflow there was no room to
  save the script, so the process just vanished.

Each fix was taken out (`sqlfuzz/bugs`), and the search began with no corpus. A process runs about 20 scripts a second on a busy machine.

| Defect | Seen as | Scripts until the first finding |
|---|---|---|
| `EXECUTE p($1)` | a panic | under 1,500 over four processes |
| A domain whose check casts to itself | 1.5 GB of memory | under 350 over four processes |
| A pushed-down scan without a budget | an owner's answer of 4.9 MB for one page | under 1,200 over four processes |
| Composite types that copy their fields | a definition of 1 or 2 MB | 175, 239, 834 and 1,227, in four processes |
| Calls and triggers that nest without limit | a stack overflow | 74, 329 and 340, in three processes |

With all fixes in, about 40,000 scripts have found nothing. Only 7,000 of them came after ranges, text search and the other newer types.

The lookup by a key of 180 MB is out of its reach: the fix is in the page cache, and the fuzzer's engine is in memory.
