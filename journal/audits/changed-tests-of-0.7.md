# Changed tests of 0.7

A review of every change from `3d1eb2e4` to `fbb2c6b2` to a test, checker, planted bug, recording, list or promise that existed. The reader was a model that wrote none of those changes. It did write the repairs below, which have had no second reader.
Changes that only add cases or follow a signature are left out. [The fourth reading](changed-tests-4.md) has the earlier ones.

## Tests and checkers

| Change | Why | Is the new one as strict? |
|---|---|---|
| Simulator, rule `error`: a lost page excuses `PageLost` and XX001 | A new ambush loses pages | **It was laxer:** any request on any tree was excused, to the end of the run. **Repaired:** the excuse ends 5 s after the page is back, and for the engine's clients it covers only that tree. In SQL it still covers every table in that time. |
| `reruns.rs`, the advisory lock of a first run: two statements became one call | The old one demanded that an earlier statement read anew, which was a known wrong answer | Yes for the lock, and it checks the balance too. **Nothing checked what such a request gets now.** A new test demands its first answer and then 40001. |
| `clock_order.rs`, and `899a3cd3` | SQL read the clock past `faketime`, so these tests had shifted nothing | Stricter: no assertion has changed, and the shift now takes effect. Only a test in `failovers.rs` asserts that it does, through the same function. |
| Simulator: no delay of drains in seeds with evictions in a row, after one failed the rule `replay` | The delay is new, is zero in the product, and holds up just what that rule times | Yes. The rule, its 0.9 s and its seeds' drains are as in 0.6. |
| Simulator: `lazy_replay` is on in half the seeds, and eight planted bugs pin it on | It is now off by default | Each seed is checked as before. Lazy replay gets half as many, also among the seeds that once failed. |
| Three scenarios of late installs, three planted bugs and two marks are gone | The mechanism is | Rightly. The fourth scenario moved to `unreadable_pages.rs` with all its assertions. `replay_ends_before_its_installs` plants the old kind of bug, and is caught. So is `epoch_forgets_unclaimed_writes`, which lost a scenario. No test demands any more that other tables serve while a page is only slow to read, and with the default switches they don't. |
| `slow_loads.rs`, a write to a lost page: no `late_installs=on` | The same | Yes. The same assertions hold with the default switches. |
| Model `switchover`: "comes back" became "comes back or looks" | More faults are modelled | Stricter. The condition is set wherever it was, and at each look too. It has two more properties, and the old bounds. |
| Model `confirmations`: no peer, and three safeguards fewer; the test of peers in `switch.rs` and that of `machine.rs` are gone | Only stores confirm now | Stricter: "before its reading" includes "before its request". Believing a peer is still refuted. |
| `frozen_machines.rs` | Its setup became a type | Yes, with the same questions and answers, and two more tests. |
| Simulator: several machines may freeze at once under SQL | The promise is wider | Stricter. Half of the ambushes `WakeFrozen` now check a waiter in place of the holder. Both older planted bugs are still caught at their first seed. |
| `recorded/pages.txt`: two names | A field that is never stored was renamed | Yes. The bytes are the same. |
| `directory.rs`: the words of two refusals | The messages now name the cause | Stricter: "invalid peer certificate" fitted any fault. |
| `last_release.rs`: auditors get strings only if they ask | The old default logged passwords | Yes. It checks the same three strings, with the default turned round. The changelog warns. |
| `way_back.rs`: a write passes the fence by another setting | `session_replication_role` no longer passes | Yes. Only the setup has changed. |
| `queues.rs`, `intents.rs`, `lazy_turns.rs`, `escrow.rs` | New forms of requests and replies | Yes. Their takers name the latest possible snapshot, which is what they got before. |
| The scenarios' logs honour a read's start and a trim's index | A replay may now begin in the middle | Stricter: they gave a replay more than it had asked for. |
| Assertions on a commit's turns and rank became the error `Misfit` | A slip must not end a node | Yes. It is XX000, which neither of the simulator's checks of errors excuses. |
| `passwords.rs`, `feed/forks.rs` | More cases | Stricter. |
| Three scripts of known issues are gone | Their bugs were fixed | Rightly. Each was run as 0.6 had it against `4b143771`, and none showed its bug. |
| `a_bank_goes_back_with_its_rows_and_sequences` gives its later table on PostgreSQL the owner that it has on tidepool | `go-back` now refuses a table that a superuser owns there and a role owns here | No assertion changed. Not yet seen by a second reader. |

## Repaired besides

- [The simulator's first audit](../bugs/simulator-audited-before-a-queued-request.md) could begin before the last request.
- The fuzzer's planted bug counted as found at any panic. It must now be that bug's own.
- The known slow queue of spilling transactions accepted any failure of liveness, and so a hang. The seed that fails must now pass with ten times the patience.

## Promises

| Page | Change | Verdict |
|---|---|---|
| `guarantees.md` | Paired sites "never both write" became "both write only if a replaced one can't read the repository" | **Weaker,** though 0.6 did not keep the old words. The new ones gave up the promise for a planned swap, which holds, and overlooked the second before a replaced site closes. The line now says both. |
| `guarantees.md` | Promises 3 and 4 assume nothing of clocks. An answer may arrive after a freeze | Stronger. The addition is true of any network. |
| `connections.md` | A request whose earlier statement has read gets 40001 after a rewrite | A wrong answer became an error that PostgreSQL does not give. A single call still reads anew. So does a request that waited under 20 ms, which the page now says. |
| `connections.md` | Foreign keys' checks may wait for a second, and FOR KEY SHARE with NOWAIT or SKIP LOCKED may fail or skip, for a locker that only waits. Updates may pass that locker | **Weaker:** PostgreSQL returns such a row, and "waiters keep their order" has an exception. It is the price of ending that locker's starvation. |
| `increments.md` | Two more causes of 40001: DDL before a lazy increment's turn, and changed publications | **Weaker** in what commits at the first try. Both gave wrong answers or an incomplete feed before. |
| `increments.md` | Nothing is shared under a savepoint or an EXCEPTION block | **Weaker** in speed only. |
| `standby.md` | A site only reads if no node has served for 3 s and its backup has yet to look, or if a later takeover's file can't be read. Sessions that wait 5 s for that end | **Weaker** in availability, for the sake of one writer. |
| `standby.md` | A sequence's skip is also capped by its columns | The cap may be lower, so "no id is used twice" holds less often by itself. The command now names those sequences. |
| `standby.md` | `lost-commits` needs the key and an unpruned backup, and holds 2 GiB | New conditions, but it lists more than it did, and says what it lacks. |
