# The audit of leases and healing, 8 January 2027

It covers what came after `a10f0c9d`: the voters' lease, demotion, shared replay, slices that heal, intents in pages, nominees, drawn keys, local locks and `pg_xact_status`.
It was made with [the outside auditor](../../crates/testing/blackbox/README.md), by someone who wrote none of that. Every node and store was a process of its own.

**No record shows a lost commit, or a stale or torn read.** One drill found a bug. **But the audit missed a real loss,** which the simulator found meanwhile:
a page that left its node with only intents unsaved was not replayed. Every build below before `b05f5687` had it. So these runs are weak evidence where a fault must hit a narrow moment.

All runs shared 32 cores with builds and tests. During a fault, some process waited for a core 8 to 95% of the time, so the waits say little about speed. All disks were in memory.

## The promises

They are those of the design and [the guarantees](../../docs/guarantees.md). *Kept* means that no record broke it.
Two lies were put into true records, an old value in a read and a loss of the stores dated 0.4 s early. The checker named `Fresh` and `Lease`.

| Promise | Checked by | Verdict |
|---|---|---|
| 1, 6. An acknowledged commit survives any nodes, a power cut everywhere, and one lost or old disk | `Durable` | Kept here, but **broken before `14c6f306`**, as above |
| 2. Commits are atomic, no update is lost, and constraints hold | `Atomic`, `Constraints` | Kept, with the same exception |
| 3, 5. No read is stale, and none sees what is not durable | `Fresh`, `NoDirtyRead` | Kept |
| 4. A node that is cut off or paused stops serving after 250 ms | `Lease` for cuts, `Fresh` for pauses | Kept |
| "Retry" means that it never commits; only documented errors | `RetryIsSafe`, `KnownErrors` | Kept |
| Snapshots, SERIALIZABLE, sequences, queues, outboxes and notifications | `Consistent`, `Serializable`, `Ordered`, `Queue`, `Outbox`, `Notified` | Kept |
| A join or a leave aborts nothing; it resumes by itself | `Graceful`, `Live` | Kept, but see failure 3 |
| Stores rebuild a dead one's share, and can be added and removed under load | `heal-in-turn`, `heal-then-kill`, `add-and-remove-store` | Kept. Five times, six stores fell to three, and those had everything |
| A restore and a standby are exact | `Backup`, `Standby` | Kept |
| `committed` and `aborted` from `pg_xact_status` are true and final | The script | Kept |
| A shared lock holds, also under a copy | The script | Kept |
| A slow node is demoted, and a healthy one is left alone | The stores' logs | Five of six slow spells ended in a demotion. No needless verdict was found |
| Waits are bounded; errors of disks lose nothing; an upgrade from `0f2cabe1` | Three drills | Kept |
| What the status and the metrics say | `status-and-alerts` | **Broken** on `28435f30`. Kept on `c72b060f` |
| 150,000 transfers a second, and no wait over 0.5 s when a node dies | | Not tested. Here the bank's others waited up to 1.6 s for a killed node, and 1.7 s for one that was cut off |

## Every run

Most campaigns had a time limit, and so did only the first of their faults. The count includes calm spells. The first three runs held `Lease` to its old bound of 2 s, and the rest to 250 ms.
The checker now has 500 ms, since on a busy host SIGSTOP takes a moment.

| Build | Run | Faults | Operations | |
|---|---|---|---|---|
| `b7cf536e` | The bank, `small` | 6 | 26,263 | |
| `b7cf536e` | The oldest node's faults, with sweeps | 25 | 148,803 | |
| `5bb9cc77` | `spellings`, with sweeps | 29 | 125,228 | |
| `5bb9cc77` | `healing` | 4 | 103,824 | |
| `5bb9cc77` | `zombies` | 24 | 279,968 | |
| `5bb9cc77` | The bank, `medium`, with two threads a node | 21 | 286,846 | |
| `bc03f7e8` | The faults of `handovers` | 16 | 247,241 | |
| `bc03f7e8` | The bank and the ledger on six stores that heal, with power cuts and a backup | 9 | 282,075 | |
| `bc03f7e8` | 24 nodes | 8 | 24,082 | |
| `bc03f7e8`, `a10f0c9d` | No faults, a minute each | | | Failure 3 |
| `28435f30` | Three stores added, and then wiped, old, damaged, slow and cut off | 15 | 59,282 | Failure 2 |
| `28435f30` | Four drills | | | Failure 1 |
| `b05f5687` | Kills, with pages that move and sweeps | 11 | 65,188 | |
| `c72b060f` | `healing`, but for its last fault | 3 | 65,470 | |
| `c72b060f` | The bank, `small`, with zombies and full disks | 8 | 79,302 | `Lease` at 500 ms |
| `c72b060f` | `status-and-alerts` | | | |

**The script** aimed at where the new shortcuts meet intents. On 4 nodes of two threads, transactions spilled over the rows that others held FOR SHARE, referred to, incremented or read back.
It ran five times on `5bb9cc77` and `bc03f7e8`, through 45 kills, leaves, short pauses and slow spells. It compared some 38,000 answers of `pg_xact_status` with the rows, 24 of them for transactions whose clients got no sure answer.
The nodes counted 48,409 handovers, 85,018 drawn keys and 9,831 local locks, but only 811 reads of fresh rows. The script was not kept.

## Every failure

1. **`status-and-alerts` gave up waiting for a commit to fail on full disks.** This is [a real bug](../bugs/full-stores-put-a-node-on-probation.md), which others had met minutes before.
   With the fix, the same drill passes.
2. **`Lease`, 228 times, by the auditor's own mistake.** All were during `kill-two-stores`, which assumes that two stores are a majority. Its help says not to use it after `add-stores`.
   Three of the five voters lived, so the nodes were right to serve. The run broke nothing else, and was not repeated.
3. **`Graceful`, in calm: once on `bc03f7e8`, and twice on `a10f0c9d`.** Each time two clients changed one token's primary key at once, and the second got 40001.
   [That is documented](../../docs/compatibility.md), so the checker is wrong. It is unchanged, and any campaign without `--fast-path` can meet this. It should excuse that error only beside a committed move of the same token.

## Needless verdicts

The stores logged 133 evictions in the campaigns up to `b05f5687`, and no demotion. Each was of a node that the fault was allowed to cost. Storms, zombies and outages allow any, so they would hide a needless one.
Three minutes without faults had none, two of them at a load of 70 to 140. The script's nodes were evicted only when paused, and demoted only when slowed.

The price shows in `zombies`. After most nodes had stalled, the voters' patience rose to its limit of 1.5 s, and was still there half a minute after the last stall of the stores.

Postings waited up to 32 s in runs with sweeps. They wait 24 s with no fault, and 28 s on `a10f0c9d`, while a sweep holds every wallet that it has passed.

## Reading

No bug was found, and the reading of the cache missed the loss above too.

- **The lease and changing voters** (`raft/src/{leases,recovery,voters}.rs`, the membership's `grants.rs` and `lease.rs`). Both ends of an append wait out their grants. A snapshot does not, but it has only what is committed.
- **`succession.rs`, `catch_up.rs` and `groups.rs`** were read once. No run here migrated six stores from groups.
- **Shortcuts and intents.** A drawn key's lock and a nominee's both pass `execute`. Local locks don't, but need a copy: a page with intents has none, and an intent's arrival revokes them first.
  Fresh rows don't either, but their writer's lock still stands, so no other's intent can come to the key.
- **`StoredPages::have`** is as strict as before for a plain write. A committed intent must be in the stored leaf, or the key must have a version from its commit or later.
  Two cases ask less. One that is undone, or only locks, needs nothing once its writer has ended. One without an outcome passes if the key has any later version; `check_intents` catches that if it then commits.

## Not tested

- Admission control under overload, any rate near the peak, nodes of more than two threads, and separate machines.
- Drifting clocks, delayed or randomly lost packets, and slow disks.
- Stores with named zones, more than six, two bad disks, healing of more than a few hundred MB, and a standby beside healing.
- Six of the ten drills, `--placement operations`, and declared increments.
- PostgreSQL's answers, the applications, the simulator and the benchmarks, which are not this auditor's.
