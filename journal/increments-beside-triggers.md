# Increments beside triggers and policies

**Problem.** Any UPDATE trigger, policy or generated column made each update of its table lock its row. A transfer on a hot row then had 2 to 5% of its twin's rate,
though most such triggers set `updated_at`, refuse an overdraft, or don't fire.

| Option | Verdict |
|---|---|
| Call every trigger with a glance at the row, and guard all that it has read | A BEFORE trigger would run ahead of the row's lock, and twice if the increment is refused. `version + 1` would pin a column that every transfer changes. Reasoned. |
| Recognize the usual bodies by their text | A second parser, and each new spelling is a cliff. Reasoned. |
| **Follow the compiled function by its expressions, and call only AFTER triggers** | Built. |

**Chosen.** The session lists a trigger's instructions as bound expressions (`routine/outline.rs`). The planner walks them with NEW replaced by the statement's assignments
(`plan/row_triggers.rs`). An assignment joins the statement's. A branch that the statement decides is followed. Of any other, the false side is taken, and becomes a guard.
Whatever else it meets, it gives up at. An AFTER trigger that does more is called with just the columns that its body names. The gate makes that safe, as for any later statement.

Other columns that a condition reads come from a glance, and guards pin them (`plan/steady_columns.rs`). That was written for RETURNING. It now also serves `state <> 'shut'`
and `CHECK (balance >= -credit_limit)`, which were no increments either.

## What still locks

| Case | Why |
|---|---|
| A trigger that reads the sum, or the whole row | Its value exists only once the earlier writers have committed. That is a read of the hot row. |
| A generated column that depends on the sum | The same. One that only adds to it could be a second sum; not built. |
| A BEFORE trigger that runs a statement, or takes `clock_timestamp()` | PostgreSQL runs it under the row's lock, and the increment can't be made before its result is known. |
| A BEFORE STATEMENT trigger | The statement's snapshot precedes it, so the update must not see a row that it inserts. |
| A deferred trigger that fires | Its function may be replaced before the commit by one that reads the columns which it was not given. |
| A statement that needs a glance, if a policy or a barrier hides rows from it | [What it evaluates gives the row away](bugs/increment-tried-conditions-on-a-hidden-row.md). Judging the policy on the glance first would do, but the planner has mixed its conditions with the statement's by then. |
| An AFTER trigger that can't be called, behind one that is | [The first may change what the second goes by](bugs/increment-judged-a-trigger-too-early.md). |
| A policy with a subquery | It reads other rows at the statement's snapshot. |
| A NOTIFY that has a listener | Notifications are ordered by a snapshot that is taken under the transaction's locks. Sharers would need their commits' timestamps there; not built. |

## What it gains

Transfers a second on one hot row with a `bigserial`: 3 nodes, 90 clients, round trips of 10 ms, a debug build on three busy cores, the mean of the last 2 s of one run. Every audit passed.

| The accounts have | Pipelined | Lazy |
|---|---|---|
| nothing | 2,550 | 550 |
| a trigger that sets a time and a version | 2,260 | 620 |
| one that refuses an overdraft | 2,450 | 600 |
| one that logs the id | 2,220 | 590 |
| one for the statement | 2,370 | 540 |
| a policy on the tenant, with `set_config` | 2,400 | 510 |
| a condition on another column, with a glance each time | 800 to 1,040 | 380 to 450 |
| the same, with the last glance remembered, beside a twin of 2,410 | 1,710 to 2,060 | not timed |

**A wrong guess.** We took a glance at the hot row to cost one round trip. It cost more than it saved: the same transfers had 1,170 to 1,300 through the row's chain.
So a statement now remembers what it saw of its last 32 rows, and looks again only in a run that follows a refusal. What is left is the round trip that locks the payer, whose columns it has not seen.
Such a statement also had no forecast, so a cold start took two seconds of 20 to 220 transfers. Its forecast now leaves out the CHECKs that are no guards.
Leaving out such a WHERE too made it wait for a row that it does not match, so that one still starts slowly.

**Not measured:** a condition on a column that others keep changing, such as `CHECK (debits <= credits)` with both hot. Its guard then keeps failing.
