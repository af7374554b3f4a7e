# Doubts that are not settled

[The known issues](../README.md#known-issues) have been reproduced, and have tests. These have not, or seemed too slight. They are where to look next.

## Read in the code, and not reproduced

- A segment that is stored while its note is only owed keeps the cluster's own next series out of its place, if the cluster or the backup dies before the note
  commits. The backup then refuses, and nothing is lost. Eight full stops, most of them just after pausing a node or two stores, did not show it.
- Three things that [many machines showed](three-terabytes.md#what-is-left): stalls on 96 nodes, half the rate after a lost store, and restless leaders.
- `simulator --seed 3040079 --stack full --chains` failed on `a81c1669`: a commit got 53100 while one store was full and another cut off. The manual allows that, but `lacks_space` counts only a dead store as away.
- If a failed writer's last batch commits after its note was swept, some rolled-back intents stay. That would waste space, and change no answer.
  stopped leading before anyone else had that. The others needed its vote, and had shorter logs. The simulator's stand-in for Raft steps down too early there, but a crash at that moment may do the same to openraft.
- A query whose parameters choose a partition that is rewritten after the query has begun to answer may get 40001.
- A driver that follows a commit with a query of its own in the same call may still get 57P03 in a drain. So may a drained idle connection that is later used for COMMIT PREPARED.
- A cancelled read can outlast the simulator's rule `wait`: `--like 150` broke it in 8 of 60 runs of `e762a35b`, and in 7 before.
- The test `unfinished_work` once failed on a very busy machine, and its message was not kept. A lost lease [does that](audits/verdicts.md#copies), and no other cause has shown.
- In campaigns that spared no node, the archive broke into several folders, and once the newest restore lacked commits because the last folder was incomplete. [Two causes](shelved-logs.md) are fixed, and a restart of all nodes is a known issue.
- Rows of `01ec486` are still computed again on a guess from a function's words.
- Pages that prepared transactions have locked stay cached, so the survivors of a death need room for all.
- The simulator does not exercise `txn/src/transaction/waits.rs`.
- A node whose clock is far ahead passes on no right time, so a row that changes hands through it may lose its order of times.
- With pages of 256 bytes the simulator showed loads of the catalog slowing as DDL went on ([the trace](rates-after-faults.md)). Whether days of constant DDL do that to a real cluster is not known.
- A batch may [wait 2 s for the cache](bugs/lock-intents-outran-the-stores.md), as long as a cancelled request may take. So ROLLBACK TO after a cancel might end the whole transaction. That was seen once under throttled stores, but only before that wait existed.
- Beside eight sessions that update rows of 2 MB without a pause, on a cache of 64 MiB, an INSERT of 40 MB took over 30 s, and not 4. That was seen in one test, and has no script here.
- In one run of `the_first_three_of_six_stores_die_one_after_another`, on a machine full of other tests, 37 s passed between the start of its audit and its next step, where 2 are usual. It was not traced.
- With round trips of 70 ms, `tidepool up` of four nodes of `d6ca74a0` once failed after five minutes. It was not traced.
- Once, on starved cores and under constant DDL, [a hot row's holder stood for 10 s](audits/mechanisms-of-0.6.md#every-failure) and showed no wait. It may have waited for the catalog with its locks.
- Seed 7081 of the wide interleavings names another blocker. One transaction holds a row FOR KEY SHARE and another FOR SHARE, and a third changes a unique column of it. PostgreSQL says that it waits for the first,
  and tidepool for the second. It must outwait both. Perhaps it asks for the weaker lock first, which only FOR SHARE keeps out. That was not traced.
- The answers that `scripts/replay-regression` has on record for `opr_sanity` and `type_sanity` are from before `pg_operator` had rows, and before tables had arrays. They were not recorded anew.

## The rate after a pause

After four of 24 busy nodes paused, payday was at 65 to 85% of its earlier rate 10 s later ([the runs](audits/after-the-fixes.md#the-rate-after-a-pause)). Single seconds varied as much without a pause, so it is not known to be a bug.

## Seen, and judged harmless

- Two seeds of `--stack full` failed for what their checkers lacked. In 7201284 a commit got 53100 while one store was full and another booted in place, for damage. In 7201896 a `Rewind` waited for a long SERIALIZABLE commit, as any read does.
  Seed 355 failed like the first on an earlier build, and no longer takes that course.
- A store that was wiped while it had no seat takes its disk for old at each start, until it has served again, since its count never passes the old one. Beside a second
  bad disk the two then wait for an operator, though nothing is lost. One of 4,200 storms showed it.
- A timeout of 1 s came after 2.0 s for a view with an IN list of 120,000 items, and after 2.7 s for a literal array of two million timestamps.
  A CHECK with such a list got 53200 at `--memory-mib 500`.
- A duplicate INSERT does not wait for a holder of FOR UPDATE that has changed only other columns.
- A failed INSERT of several rows leaves a larger gap in its sequence than in PostgreSQL.
- On a node whose clock is 1 s behind, `pg_sleep_until(now() + '0.1 s')` slept 1.1 s once `now()` had been moved forward.
- `ORDER BY id LIMIT 1 FOR UPDATE NOWAIT` refused a free row beside a shared increment of another.
- A CACHE sequence draws ahead of an earlier statement's wait.
- A WITH that locks FOR SHARE holds its later rows while its UPDATE waits. PostgreSQL 18 does the same with its default plan, and leaves them free only with hash and merge joins off.

## Two disks that were found again

At `3f920aef`, `simulator --seed 16 --stack full --turns` failed for liveness in the trial `TwoBadDisks`, with five stores. The seed's course has moved since, so we built that commit again and traced it. The register has no part in it.

1. Store 2 is cut off. Stores 0 and 1 share no slice, and each copies ahead for a seat of 2's in the other's slices.
2. The map that seats them is proposed, and the power fails 7 ms later. The logs' disks of 0 and 1 are lost.
3. All stores boot by the map before. By that, no slice has two bad disks. So 0 and 1 catch up, and serve.
4. 0.35 s later a new leader commits the map that seats them. It names processes of before the cut, which might have served in those seats. So both take their doubts back (`reopen_trial`), and wait.
5. The trial's operator sees them wait, and puts the first disks back. Those now really are old, since the stores have served from the others. So both wait again.

**Each wait is what the stores' README prescribes,** and the trial wrongly took a store that waits for one that has never served. Only the first wait was needless, since no earlier process had seen that map. **That wait is still there.**

It came again at `9d171715`, with `--seed 16 --stack full --spills`: the map was proposed at 17.541 s, the power failed at 17.609 s, both stores served, and a new leader was elected at 17.901 s. The first disks went back at 21.609 s.
So the trial's operator now does what the status advises, and accepts the bad disks, if both stores have served from them. The checkers still demand every commit. In all other runs it puts the first disks back, as before.

| A way to avoid it | Why it was not built |
|---|---|
| A successor with a bad disk does not serve while a holder of that slice has one too | Two such stores would wait for each other for good if the former holder stays dead. Today they serve, and rightly |
| A trial is not reopened if the former holder and both peers have told this process of the map before | It looks sound, since an heir needs the former holder to know of its seat, and a boot needs the peers. But it weakens a check against silent loss, and needs the model `inheritance` first |

## Leads from the testers of 0.7

Each was read in the code, or seen once. None has a script.

- `resume_taker` does not admit a taker again after its wait, so it may pass a committed insert that is not yet installed.
- A deferred increment's COMMIT got "definitions have changed" beside a slot and temporary tables, with no other DDL. A campaign of switchovers got it once under `lazy`.
- Once every node's log is full in a quarantine, DROP hangs until a node restarts. `pg_stats` of sound tables gives XX001 there.
- A paired backup on a bare mount point exited and suggested `--unpair`. Pairing first as root left segments that the service could not read.
- A discarded batch that was read ahead may drop idle ticks (`was_spool_idle`). The feed still takes 2,048 epochs for a loss.
- A portal that was bound before NOSUPERUSER still ran `set_config`.
- `tidepool up` during a rollout asked for another port for a node that was running.
- An earlier build's `--spills` seed 150 gave a 53100 that nothing justified, with one store full.
- A later draw that was made ahead may be older than a table lock which was taken and given up before its statement came, with no wait.
- A table that moves between publications with different column lists, while an increment is prepared, may stop a consumer that names both.
- The wait at a crowded row that a policy hides may depend on the tenant's own bound, such as `n > 50`.
- A copy's empty store may call the original on stale advice, after it has enlisted.
- One extra chain of 67 logged in that PostgreSQL refuses, as in 0.6: its revocation came from a namesake authority with another key.
- Dry runs use up the numbers of unnamed portals. AFTER triggers see virtual columns, and run under a role that an earlier trigger has set.
