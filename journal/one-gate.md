# One gate for everything that may run again

## The problem

Speculation was safe only where someone had remembered a barrier. Fourteen functions (`settle`, `give_up_rerun`, `discard_draws` and so on) were called
from some 80 places, and what a rerun put back was a list written by hand. The clock, `setval`, LISTEN and the system views had each lacked a barrier. Then
two worse bugs came of the same habit: a rerun that [forgot spilled writes](bugs/rerun-in-midway-applies-spilled-writes-twice.md), and a handler that
[caught a hidden abort](bugs/handler-swallows-a-hidden-abort.md). The precondition of a lock was four enums with 31 variants, and two translators between them.

## What was built

- **One `Premise`,** of 16 variants, in the new crate `compute/protocol`. `node` and `cache` no longer depend on `txn`.
- **One way in and one way out,** `observe` and `make_final`. One function holds the whole rule of what must come before what.
- **Safe defaults.** Requests, the engine, separate transactions, VOLATILE built-ins and utility statements pass the gate unless they are listed as harmless. Output, named
  statements, held cursors and a session's advisory locks need a `Verified`. A connection and its transaction share one flag, so neither can be final without the other.
- **One mark** for the session, derived from its fields. In the transaction, savepoints and rerun points share `undo`, which names every field of the state.

Making each part say how it is restored found [one more leftover](bugs/rerun-leaves-an-advisory-lock-on-show.md). It also lifted two limits: a pending notification
or a held cursor no longer keeps a transaction from having a rerun point in midway.

It is not smaller. The crate and the enum added 800 lines of Rust and removed 843. The gate added 1,966 and removed 1,263, most of them moved, and the premise about the
schema with its inheritance of locks is about 300 of those. The gain is in what a forgotten case costs.

The request counts in the protocol's tests are unchanged. By reading, a speculating transaction makes one allocation fewer, since the clock's hook is now the connection's.

## Options

**A copy of the state as the mark** would need no thought at all for a new field. But cursors can't be copied, and a buffer's copy costs allocations at each rerun point.
So a part gives a small mark, and the compiler asks for one.

**A token for every read** would have changed each signature in the executor, which is about to be replaced. Putting the default at the one place that
asks the engine gives the same safety. The explicit calls that are left save a request, or read what a lock would change.

**Making `engine()` async** would force its callers through the gate, at the price of twenty changes in DDL that never speculates. It fails the attempt instead.

## The schema as a premise

A statement behind a waiting one [went by old definitions](bugs/write-goes-ahead-of-a-change-of-definition.md).

1. *Check only the definitions that were used.* Not built. Plans are cached, and reach functions through views, defaults, policies and triggers, and roles through memberships.
   A new name can also shadow an old one. A set that misses one of those is wrong, where the version is only slow.
2. *Run again whenever the version has changed.* This was built first, in the belief that no one would notice a lost place in a queue. The scripts that play together
   noticed at once: one's DDL let another's third client overtake its second, and the script hung.
3. *Give up speculating after a few milliseconds of waiting.* Not built. Under overload every transaction would then hold its hot row through several round trips.
4. *Run again, but keep the locks.* Chosen, for those that have waited 20 ms. Others run again from nothing and still speculate, so DDL does not slow a busy row.
   A commit's claims are brief, so its node first takes ordinary locks beside them.

The first version of 4 kept the new locks, but weakened upgraded ones as any rollback does. The simulator found the deadlock in 60 seeds: it kept account 3 and waited again
for account 1. Then nothing was given up until the second run was final, and one of 100 fresh seeds found the next: it also kept a new row that was an intent, while it
waited for that intent's writer. Now only what it has inherited is kept, and no intent. A third came of giving back its sequence values: another drew one, and waited for
the key that the first run had made of it. So such a run leaves a gap.

The simulator's rule for this also found that [DDL let go of its rows too soon](bugs/rows-are-let-go-before-definitions.md), with or without speculation.

## What the generated test found

Eleven causes meet eight features in about 1,100 cases, on the engine in memory, since marks are counted by thread. It found nothing that the work above had not fixed.
It does not meet a real chain or a real recovery. The simulator does.

## What is left

- A follower's definitions are checked when its own claims are granted. After that it relies on its predecessor, which carries the premise from the moment that it hears of its
  forecast's grant. A whole DDL commit between that grant and the news of it would be missed.
- The predictors are still several: doubt, and the habits of draws, increments and rehearsals.
- `Session` is declared as parts, but its methods are still on one type.
