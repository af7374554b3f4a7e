# An audit of the new mechanisms, 10 January 2027

It was made by someone who wrote none of them, **before the last changes:** its builds are `a1bc72d1`, `3f920aef`, and *fixed*, which is `3f920aef` with the fixes of failures 1 and 2. Every node and store was a process of its own.
All runs had `register=on`, as the product now has.

**No record shows a lost commit, or a stale, torn or wrong answer.** Two bugs were found and fixed, one of them a security hole. **Six campaigns failed because requests waited for over 60 s** (4).
That is not fixed, and four of those records could not be checked.

Two campaigns at a time shared four cores with each other and with builds, at a load of 60 to 330 on 32 cores. So the rates were some hundreds of commits a second, and no bound on time was really tested.

## The promises

*Kept* means that no record broke it. [The guarantees](../../docs/guarantees.md) have the wording, and [an earlier list](promises.md) the details. The second table has what is new.

| Promise | Verdict |
|---|---|
| 1, 6. An acknowledged commit survives any nodes, a power cut everywhere, and one lost or old disk | Kept |
| 2. Commits are atomic, no update is lost, and increments keep their bounds | Kept |
| 3, 5. No read is stale, also during a lazy replay | Kept |
| 4. A node that is cut off or paused stops serving | Kept. No clock was stopped |
| "Retry" means that it never commits, and `pg_xact_status` is final | Kept |
| Ids and times come in order; prepared transactions keep their locks and end once | Kept |
| Advisory locks, notifications, DDL and grants hold across nodes | Kept |
| A slot gets every commit, whole and in order | Kept |
| A restore gives one moment, a standby only the first site's states, and `promote` is exact | Kept |
| It serves again, and waits are bounded | It always served again. **Some waits for locks took over 60 s** (4) |
| PostgreSQL's answers, imports, earlier releases' files, encryption, memory limits, all figures for speed | Not checked |

| New promise | Checked by | Verdict |
|---|---|---|
| A lazy increment is a mutex for all that is inside the database, and ids keep their order | `lazy-*` | Kept |
| Older: a new slot's copy fits its stream; a node that no fault touches fails no client | `slots`, `survivors` | Not checked: those records were lost (4) |
| A store returns beside a dead peer, and nothing is lost | `stores`, `heal*` | Nothing was lost, and all came back. That it serves *meanwhile* was not checked |
| The archive stays one folder through a backup's absence and a rollout | `rollout*`, `copies-lit` | Kept |
| A switchover loses no commit, and slots, sequences and prepared transactions come along | `switchover`, `lazy-switchover` | Kept, through 12 switchovers |
| It pauses writes for one or two seconds | The same | **Not met here:** up to 21 s (6) |
| A rollout and its way back lose no commit | `rollout`, `heal-rollout`, `lazy-switchover` | Kept, through 10 rollouts. Kills overlapped them, so "none in doubt" was not checked |
| A rotation fails no payment | `calm`, with 18 rotations | Kept |
| A rotation beside a base backup, a restore, healing, a rollout or a switchover | Those campaigns; 1.5 million rows backed up and restored, each through two rotations | Kept, if the tool is reloaded too (3) |
| `tidepool check` reports only what is wrong | The same | **Broken** by a rotation (2); fixed |
| Rules hold on every node once they commit: in the middle of a login, after PREPARE and a restart, and on a standby | A script | Kept |
| A login needs the directory's consent, and a directory's failure affects nothing else | A server that answers with nonsense, half, or not at all | **Broken** (1); fixed |
| Dropping clients that give up, ceilings for roles, certificates and their expiry, fallback plans, the counters of scans | | Not checked |

## Every campaign

They are those of the outside tester, with a rotation, a rollout, a switchover and a workload of hot rows added. That workload sends a statement at a time, and checks each read of a row against its transaction's place in the order of ids.
The additions have not been tried on a doctored record. `small` is [the auditor's](../../crates/testing/blackbox/README.md). The fixed layouts of messages, ordered ids, lazy replay and the open listing are in all of them.

| Build | Run | Seed | Faults | Operations | |
|---|---|---|---|---|---|
| `a1bc72d1` | `copies`: backup, standby, feed, rotations | 24679 | | | Failure 4; not checked |
| `a1bc72d1` | `rollout`, without its rollouts | 15690 | 50 | 51,944 | |
| `a1bc72d1` | `heal`: five stores, wiped and old disks, rotations | 25214 | 25 | 34,716 | |
| `a1bc72d1` | `switchover` | 11064 | 38 | 43,803 | |
| `a1bc72d1` | `rollout`, with rotations | 24497 | 39 | 17,059 | |
| `a1bc72d1` | `stores` | 4670 | 49 | 14,586 | |
| `a1bc72d1` | `heal-rollout` | 17067 | 20 | 64,039 | Failure 2 |
| `a1bc72d1` | `small` | 19653 | 2 | 21,585 | Failure 7 |
| `3f920aef` | `lazy-turns` | 29757 | 35 | 10,625 | |
| `3f920aef` | `lazy-everything`, with a backup | 5545 | | | Failure 5 |
| `3f920aef` | `calm`, with rotations | 19680 | 0 | 10,389 | |
| `3f920aef` | `lazy-switchover`, with rollouts and rotations | 23651 | 22 | 20,164 | See 6 |
| `3f920aef` | `power` | 3984 | 23 | 21,180 | Failure 4 |
| `3f920aef` | `quiet` | 28018 | 35 | 35,469 | |
| `3f920aef` | `copies-lit`: `copies` with `locks_in_turn=on` | 24679 | 41 | 19,750 | Failure 2 |
| `3f920aef` | `new` | 11430 | 30 | 13,668 | |
| `3f920aef` | `operator` | 8807 | 7 | 53,003 | |
| `3f920aef` | `survivors` | 12062 | | | Failure 4; not checked |
| `3f920aef` | `slots` | 1336 | | | Failure 4; not checked |
| *fixed* | `copies` | 24679 | 23 | 19,641 | Failure 4. `tidepool check` passed |
| *fixed* | `slots`, with `late_installs` and `triage` on | 1336 | | | Failure 4; not checked |
| *fixed* | `lazy-most`, with the same two on | 27027 | 33 | 10,022 | |

## Every failure

1. **[A directory's nonsense](../bugs/directory-nonsense.md)** could end a node, or admit a login. Fixed.
2. **[`tidepool check` during a rotation](../bugs/check-during-a-rotation.md)** said that pages can't be read. Fixed. It was found by reading, after `heal-rollout` had failed in another way:
   that campaign rotates every 7 s, which cut off all four tries of two tables' comparisons. The check then said that it could not check them, which is true, and has not been changed.
3. **A restore that was not reloaded** stopped with "a different secret file", and succeeded when it was run again. [The manual](../../docs/rotation.md#the-secret) named only nodes, stores, backups and standbys. It now names the tools too.
4. **Requests were still waiting 60 s after the last fault,** in six campaigns. Each time, writes of hundreds or thousands of rows held locks for a minute or more, and others queued behind them. Other commits went on.
   In `power` and in one round of `survivors` the queue was seen to end, after 63 and 75 s. The two that were run again with their seeds failed again. `copies` passed that check once, with `locks_in_turn`.
   The status said that a node waited for a core 85 to 248% of the time, and holders' single locks took 100 ms. So this fits [the known issue](../../docs/known-issues.md) of starved machines, but there was no run on quiet cores.
   For comparison, `copies` then ran without rotations and mostly alone, at a load of about 70. It passed on `1c8a913c`, the build before these mechanisms (54 faults, 40,372 operations), and on `3f920aef` (53, 52,064). That shows no regression, and clears no failure.
   Many holders were active with no wait. By reading, admission makes starvation worse: it counts elapsed time as work, and all long statements of a thread share a slice of 0.2 ms a round, whoever waits for their locks.
5. **A first backup of 19 MB was not complete after 60 s,** so that campaign never began. A backup takes only a tenth of the time of nodes that seem busy. One of 80 small trees took 1 s, and 2 s with `1c8a913c`. Not traced further.
6. **Switchovers paused writes for up to 21 s,** and `step-down` refused five times, because the backup was behind. It changed nothing then, as it promises.
7. **`small` ended with `Live` broken,** because `xfs_io` was not installed. It had time for only two of its six faults, since the standby was started some 100 s into the run.
8. **Two recordings of messages were out of date,** so `the_last_release_is_understood` failed. Their format is unreleased, and they were renewed.

By the auditor's own mistakes, one switchover had no standby, since nothing started it again once there was a backup. One lazy campaign was given a build without `lazy`, and a queue of others a program that was not built yet.
The first `rollout` and `heal` could not find the other build, so they count only for their other faults.

## Three campaigns on the last build

A release build of `0aa61e17` ran three campaigns at once, with the 32 cores to themselves. `slots` (seed 1336) and `survivors` (12062), which had failed above, passed with their records checked.

**`everything` (seed 31337) failed as in 4, and its record was not checked.** An UPDATE of 7,000 unique keys was still active after 65 s. No other transaction blocked it, and the lock that it was then asking for had taken 4 ms. Others queued behind it, while the cluster committed 2,000 a second.
So starvation is not the whole cause. That statement takes a round trip or more for each row, which [`locks_in_turn`](../locks-in-turn.md) would end. Its part for unique keys showed no fault, and could be turned on alone.

## Not tested in the first campaigns

- Everything after `3f920aef`, such as the later changes to lazy increments' deadlocks. `second_guesses` and `folded_deltas` were off.
- The tester's `full`, `many-nodes`, `everything` and self-test; the auditor's `ledger`, `medium`, `peak`, `together` and drills; the simulator; the replays of PostgreSQL's tests.
- A backup or a standby that is not reloaded, and a rotation in which machines have different files.
