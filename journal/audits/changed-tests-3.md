# Changed tests: the third reading

Every change to a test, checker or planted bug that `a10f0c9d` had, read by someone who wrote none of them but the last two rows. They were not run for it.
Changes that only add cases or follow a signature are left out. [The second list](changed-tests-2.md) has the earlier ones.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `check/waits.rs`: time in a slow node's spell is not counted | It took a scan of a slow node for a stall. | **Laxer.** It excuses every client for up to 3 s a spell, also one that never needs that node. |
| `invariants/pages.rs`: an intent counts as stored if it is pending, resolved or undone | It knew intents as rows. | Yes for those with an outcome. One without is also excused by any later write to its key. |
| `spill_batch_overtakes` is no longer hunted | No seed catches it any more. | A unit test demands the order directly. The simulator no longer shows that it matters. |
| `spill_old_intent_new_outcome`, `sql_waits_behind_intent`, `sweeps.rs`, one of `survivors.rs`, two of `spilling` | Their mechanisms are gone. | Yes: `intents.rs` and twelve planted bugs have the same promises. |
| `spilling`: five wide versions overflow, not four; one note, not two | An intent no longer carries its old row, and later notes are hints. | The same limit. Nothing there checks any more that the notes cover every key. |
| `generated_transactions`: no needless 40001 is excused | It excused a defect. | Stricter. |
| `growth.rs` is gone | Groups became slices. | `healing.rs` and `handovers.rs` have all but two cases: damage to a page that moves. **Restored.** |
| `lists_of_stores.rs`, `lists.rs`, `commands.rs`: a short list works, and a fourth store is taken | A list is now only a way in. | Yes for the new promise. `restore` and `accept-loss` are no longer tried with one. |
| `stores.rs`: each store has half of the slices | No. | It no longer sees the old stores free their pages. The stores' own `healing.rs` counts them exactly. |
| `random.rs`: other shapes for three seeds in eight | Spare groups are gone. | As many seeds, and stores now leave too. |
| Membership's scenarios: eviction in 350 ms, not 1,400; other safeguards in the model | The lease is new. | Stricter. |
| `limits.rs`: ROLLUP and a recursive UNION no longer run out of memory | They spill now. | Yes. Both are bounded or compared with a roomy run. |
| `plans.sql`: fewer requests; `handed_rows.rs`: one hop; `threads.rs` is no longer ignored | No. | Stricter. |
| `import_differences.rs`, `refusals.txt`, `applications.sql`: other examples of what is refused | Those features now exist. | Yes. `features.sql` compares them with PostgreSQL 18, but is skipped where that is not installed. |
| `import_differences.rs`: a virtual generated column is no longer refused | Yes. `compatibility.md` says that it is taken, and stored. | The case is dropped, so this test no longer tries its import. |
| `isolation.txt`: six specs are no longer excused | They agree. | Stricter. |
| `unspecified.txt`: nine more statements may differ | Seven differed at `a10f0c9d` already, and two are of new features. | **Laxer,** by those lines. Five are the type of `pg_stats`' arrays, and PostgreSQL 18 runs two. Not read by a second person. |

## What a review of the same changes found

All were fixed within the hour, each with a test.

- An EXISTS that starts a join and runs again repeated a row, once groups were given as they ended.
- Renaming a column turned `RETURNING old.x` in a BEGIN ATOMIC body into the new value.
- UPDATE and DELETE ignored `security_barrier` on a view with INSTEAD OF triggers, and such a view had no `old` or `new`.
- The audit trail missed what foreign keys and TRUNCATE ... CASCADE do to a watched table.
- `transaction_timeout` ended a session whose transaction had already failed.

Nothing was found by 6,700 runs of random prepared joins, groups and writes beside PostgreSQL 18, or by a bank whose transactions spill at 1 kB, with savepoints,
handlers, cursors, queues and online indexes. That ran for 250 s under kills and pauses, with a standby and a restore that were compared at the end, and across a kill of all
processes of `0f2cabe1` and of `a10f0c9d`. Its checks were not tried on a doctored record.
