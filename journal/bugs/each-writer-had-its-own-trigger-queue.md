# Each part of a statement fired its triggers by itself

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/statement_triggers_fire_per_writer.py`. Transition tables came in halves, and all
cascades came before the parent's first trigger.

`write/agenda.rs` is now one queue for the statement, its WITH queries and its cascades, as in PostgreSQL.
Keys act where a trigger named `RI_...` would. Statement triggers fire once for each table and event, unless
one has already been shown its transition table. Checks are still made many at a time: one that passes early
is done with, and one that fails is made again in its turn.

Test: `crates/sql/pgwire/tests/scenarios/alone/trigger-queue.txt`. It was played against `01ec486`, and failed
there. Cost: one more allocation for each statement that writes.

**Measured.** With [the fixes up to `e61b2ee`](../figures-of-the-first-release.md#what-the-fixes-for-correctness-cost), payday's medians fell by 8 and 10%,
`touched` by 17%, `journal` and `journal-hot` by 9%, and `browse` by 14%. This fix is a likely part of that: it rewrote the path of every write and
every check of a foreign key, so the compiler's recorded profile no longer fits them. The attribution is by reading, not by bisection, and
other fixes changed hot functions too.
In noisier runs of `5d8ee447`, they fell by 0 and 4%, 7%, 26 and 20%, and 10%.
