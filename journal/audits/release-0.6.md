# The last audit of release 0.6, 10 January 2027

It was made by someone who wrote none of the product, after its last change. There are two builds, both in the release profile. **B is the release,** `14a06dd1`. A is `0544d2f4`, which lacks three fixes:
the wait for a table, tools among more than twelve stores, and some refusals in SQL.

**No record that was checked shows a lost commit, or a stale, torn or wrong row. But the audit did not pass.** On B, three campaigns failed because requests waited for over 60 s, one could not begin, and one seed of the simulator failed.
One old wrong answer was found, and is not fixed.
[Later, with cores to spare](#later-runs), those three campaigns passed with the same seeds. That points to starvation, and clears no failure.

But for those later runs, builds and other tests shared the 32 cores, at a load of 50 to 200, and the host kept 4 to 33% of their time. So the rates were hundreds or a few thousand a second, and no bound on time was tested fairly.

## Method

The outside tester gives each node and store a process and a network namespace. Clients record all that they send and hear while faults overlap. The record is then held against the tables, a slot's changes, a promoted standby and three restores.
Ten of its campaigns ran unchanged. For the others, these were added to a copy of it, which is not in this repository:

| Addition | What it checks |
|---|---|
| `turns` | Lazy increments, a statement at a time, with upserts, keys, savepoints and deadlocks. Each read of a hot row must be what the order of ids gives |
| `mishaps` | Pipelines that miss a row, break a bound or roll back. Each UPDATE's count must be what the order of the row's holders gives |
| `movers` | Primary keys that change, swap and cascade. No waiter may miss its row |
| `flood` | 500 clients that time out, cancel and hang up in the overload queue |
| Faults | Rotations, rollouts, switchovers, and an upgrade after killing both sites of a real `d6ca74a0` |
| Partial restores | `restore --table` is killed, run again, and compared with a whole restore |

The first three workloads pass on PostgreSQL 18, and all four caught each of 14 lies that were put into their records. In these campaigns the backup ran with `--percent 100`.

Random scripts of a holder and two waiters also ran on PostgreSQL 18 and on the build, and compared answers, waits and every row's lock: 1,078 on A, 517 on B, and 2,337 before.

## The promises

*Kept* means that no record broke it. [The guarantees](../../docs/guarantees.md) have the wording, and [an earlier list](promises.md) the details.

| Promise | Build | Verdict |
|---|---|---|
| 1, 6. An acknowledged commit survives any nodes, a power cut everywhere, and one lost or old disk | A, B | Kept |
| 2. Commits are atomic, no update is lost, and increments keep their bounds | A, B | Kept |
| 3, 5. No read is stale, also during a recovery | A, B | Kept |
| 4. A node that is cut off or paused stops serving | A, B | Kept. No clock was stopped |
| "Retry" means that it never commits, and `pg_xact_status` is final | A, B | Kept |
| Ids come in order; prepared transactions keep their locks and end once | A, B | Kept |
| A lazy increment is a mutex inside the database, also across joins, leaves and demotions | A, B | Kept |
| A statement follows its row to a new key, or gets an error | A, B | Kept, with needless errors (6) |
| A node that no fault touches fails no client; advisory locks, notifications, DDL and grants hold across nodes | B | Kept |
| A request that gives up in the overload queue leaves nothing | A | Kept |
| On full disks commits get 53100, and it resumes | B | Kept |
| A zone's loss, healing, and an operator's repairs lose nothing | A; B with 15 stores | Kept |
| A slot gets every commit, whole and in order | A, B | Kept |
| A restore gives one moment, also of some tables; a standby shows only the first site's states; `promote` is exact | A, B | Kept |
| A rollout and a rotation lose no commit | A, B | Kept. Kills overlapped them, so "none in doubt" was not checked |
| A switchover loses no commit | B | Kept, through 10. They took 1.7 to 8.3 s beside kills, where the manual says one or two |
| Stores, an archive, a slot, prepared transactions and a standby that `d6ca74a0` left in a crash open whole | A, B | Kept |
| It serves again, and only a lock keeps a request waiting | B | It always served again. **Requests took over 60 s** (1) |
| Waiters keep their order, and workers add no deadlock | B | **Broken** (1, 3, 6) |
| PostgreSQL's answer or an error | B | **Broken** (4). Both replays of PostgreSQL's tests pass (5) |
| A new slot's copy fits its stream; all of this on 14 nodes | B | Kept in the later runs. The first records were lost (1) |
| Imports, logins, roles, the audit trail, encryption, memory limits | A | Only by the reproductions of earlier bugs |
| Frozen clocks, S3, an unmounted repository, the delay of `standby --delay`, status and alerts, all figures for speed | | Not checked |

## Every campaign

Each had one run. The seeds were fresh, but for 31337, which failed in [the audit before](2027-01-10.md).

| Build | Campaign | Seed | Faults | Operations | |
|---|---|---|---|---|---|
| B | `everything` | 31337 | | | **Failure 1** |
| B | `everything` | 26258 | | | **Failure 2** |
| B | `slots` | 31907 | | | **Failure 1** |
| B | `many-nodes` | 7847 | | | **Failure 1** |
| B | `new` | 28766 | 34 | 10,729 | |
| B | `quiet` | 25900 | 39 | 81,981 | |
| B | `survivors` | 12572 | 68 | 9,158 | |
| B | `power` | 8334 | 28 | 40,068 | |
| B | `full` | 18065 | 50 | 18,321 | |
| A | `stores` | 12385 | 59 | 165,298 | |
| A | `operator` | 30685 | 7 | 166,880 | |
| B | 15 stores in zones, with a backup, a standby and a slot | 2271 | 34 | 22,913 | |
| A | 9 stores, whose zones fail beside other deaths | 26286 | 50 | 40,462 | |
| A, B | The upgrade | 9159, 20873 | 31, 33 | 36,353, 23,475 | |
| A, B | Thirteen workloads with lazy increments | 30120, 24432 | 36, 42 | 49,859, 42,766 | |
| A | `turns` through every fault | 9322 | 38 | 9,278 | |
| A | `turns` through joins, leaves and demotions | 3341 | 40 | 109,030 | |
| A, B | `mishaps` | 25456, 31582 | 35, 43 | 59,224, 157,506 | |
| A, B | `movers` | 25118, 7205 | 43, 37 | 86,513, 149,967 | |
| A | `flood` | 9036 | 30 | 24,894 | |
| B | Rollouts and rotations | 3922 | 26 | 10,998 | |
| A | Lazy increments, paired sites, rollouts, rotations and a wiped disk | 16345 | 42 | 14,411 | Both step-downs and one rollout were refused |
| B | Switchovers, with lazy increments | 24014 | 42 | 199,902 | |

The simulator ran 611 fresh seeds on B: 300 plain, 100 `--sql`, 60 each `--turns` and `--ranks`, 40 `--chains`, 30 with random shortcuts, 12 `--spills`, 4 each `--steady` and `--outages`, and one `--payday`. One failed (3).

Of 448 reproductions of earlier bugs, 444 were right on A (7). One more, `unrelated_ddl_keeps_a_convoy_alive`, needs the machine to itself, and was stopped after 200 s.

### Later runs

The machine was otherwise idle, and each campaign had eight cores, except that the first four rows ran beside CI. *Package* is B as `scripts/package` builds it, with profiles and BOLT. All passed.

| Build | Campaign | Seed | Faults | Operations |
|---|---|---|---|---|
| B | `slots`, again | 31907 | 25 | 41,729 |
| Package | `movers`, with `standby --delay 5s` | 24344 | 37 | 124,291 |
| Package | The upgrade | 31966 | 31 | 113,415 |
| Package | `power` | 30342 | 25 | 83,828 |
| Package | Lazy increments | 11821 | 34 | 574,396 |
| Package | `quiet` | 29331 | 42 | 1,132,026 |
| Package | `everything` | 24324 | 41 | 208,602 |
| B | `everything`, again | 31337 | 40 | 117,926 |
| B | `everything` | 29944 | 37 | 155,594 |
| B | `many-nodes`, again | 7847 | 61 | 414,170 |
| B | `stores` | 30965 | 58 | 480,575 |
| B | `operator` | 13864 | 9 | 471,384 |

The tester caught all 57 of its own lies in the record of seed 31337. The three reproductions of the last release's wrong answers were right on B, as were the first three scripts of failure 7.

## Every failure

1. **Requests were still waiting 60 s after the last fault,** in three campaigns, whose records could then not be checked. Each time the status said that a node waited for a core 170 to 190% of the time, and commits went on at 40 to 240 a second.
   In `everything` and `slots`, writes of thousands of rows held their locks for a minute. In `many-nodes`, requests at one hot row were passed over for 95 s: their transactions were new, so they had run again and queued anew.
2. **A first backup of 24 MB was not complete after 60 s,** on a cluster without clients. [Its pace](../../crates/app/tools/backup/src/pace.rs) had been mended for tiny tables, after one of 200 KB took 56 s. It still takes only a tenth of nodes that wait for cores.
3. **`simulator --spills --stack full --seed 51925005` gives 40P01** between parallel INSERTs of the same keys, 0.4 s after an eviction. That fits the known issue of a dead worker's rows, but was not traced.
   It passes with `locks_in_turn=off` and on `e00529ee`, where its course may differ.
4. **Any DDL during a request's wait for a row makes it read again,** so its earlier SELECT shows a later commit. The outcome is serial. `e00529ee` does the same. It is in [the README](../../README.md#known-issues), with a test.
5. **Both replays failed before the last fixes.** A partition could name a column twice, which is fixed. The rest were stale lists: four isolation specs now agree, and eight answers of the catalogs have changed. The auditor renewed those, and **no one else has checked that.** On B the regression replay failed once more, with a comparer that still had the old list built in.
   Four kinds of statement also passed a partition without a replica identity. They are fixed in B, which needlessly refuses a write that only a policy rules out.
6. **Waiters for a row whose key changes can deadlock,** which is new, and [has a test](../../tests/known-issues/locks/waiters_for_a_new_key_change_places.py). They get 40001 if its holder has written over 2,300 rows of any table. `e00529ee` mostly ran those again.
7. **`new_store_exits_beside_a_dead_one` showed its bug once:** the store was not ready when the script asked again, and had logged no error. It was right in six further runs.
   Two scripts gave no verdict on three starved cores: `standby_drops_spilled_rows_of_new_trees` and `restore_fails_after_many_transaction_ids`. `role_exempts_itself_before_an_upgrade` needs a build of `0f2cabe1`.

### Before the last changes

On `e00529ee`, nine campaigns passed, one of them with 147 faults and one with six switchovers, of 3 to 8 s. Three on the changes' own builds passed too.

- One campaign had failure 1, and its rollout gave up waiting for the nodes. One had failure 2.
- On full disks, one ROLLBACK PREPARED got 08007, and was right in two further runs. With syncs of 1 s, a node once had not joined after 120 s. It took 17 s in another run.
- Six more reproductions gave no verdict, most by a timeout, and 51 because a process that one of those left behind kept its port. All were right on A.
- Four campaigns failed by the auditor's mistakes. Clients wrote to a standby before it was one, a restore was asked of a backup that was behind, and twice a finished restore's refusal to run again counted as a fault. Another was stopped, since the auditor had overloaded its cores.

## Changed tests

Every test that was changed since `e00529ee` was read. One had become too lax to fail without its fix, a limit of round trips in `locks_in_turn`, and was mended. The others are as strict.
So are the two earlier changes in `turnstile.rs`. The lazy run of the scripts skips only `advisory.txt`, whose deadlocks are of advisory locks, so it could include that.

`accepting_loss::a_missing_store…` failed once in CI. A restart took over 3 s, so two slices had moved to just the three stores that the test then gives up.
