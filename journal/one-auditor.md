# One auditor, one client, and planted bugs as switches

## The problem

The tests had grown by addition, and a redesign would have had to be carried through each copy.

- 115 planted bugs of the simulator, and 5 of the SQL fuzzer, were patches. They had been edited in 34 commits, and each needed its own build.
- Seven PostgreSQL clients each had their own login and framing.
- Two auditors, 3,800 lines of Rust and 2,500 of Python, each had a cluster, faults, a record and a checker. Neither's clients could meet the other's faults.

## Planted bugs

| Option | |
|---|---|
| A Cargo feature | A build of the whole workspace unifies features, so the product would have had the switches. |
| A `cfg` of its own, by `RUSTFLAGS` | Every crate would be built twice, and ordinary tests could plant nothing. |
| **`debug_assertions`** | The tests and the `simulation` profile have them, and a release has not. A debug build of `tidepool` has the switches, but nothing that sets one. |

The planted name is a thread's own, since a simulated cluster runs in one thread. All 115 were caught by the first of their remembered seeds,
so the switches do what the patches did. The hunt, with a second run of each seed without its bug, takes 30 s on 4 cores. So CI runs it.

## The client

`pgclient` queues requests and parses answers, and owns no socket. The load generator keeps its one write and one read for each exchange.
Against one cluster of two nodes, in five alternate runs of 5 s, it took a median of 19.2 µs of CPU for a transfer, and that of `0f2cabe1` 20.4. That is within the noise.
The testbed still reads its own frames, since it must show messages that no parser would accept. `tests/known-issues/pgwire.py` is the one client in Python.

The shared login is stricter than three of the old ones: a server that begins SCRAM must prove that it knows the password.
The load generator now reports an error that follows the login, such as an unknown database, where it used to say that the connection was closed.

## The auditor

The Rust one survived. Its clients are threads with no interpreter to share, CI runs it without privileges, and its relays can cut one kind of link.
A port to Python would have been shorter, and would have lost the first of these, which the campaigns at 20,000 requests a second need.

The ledger's 19 campaigns keep their flags, seeds and faults. The bank's sizes keep their numbers of nodes, clients and rows, and their SQL.
Their random choices differ, since the generator does. Paths below are under `tests/audit/` before, and `crates/testing/blackbox/src/` now.

### Checks

The ledger's checks in `checker/` are as they were, with their doctored records.

| Was | Promise | Is |
|---|---|---|
| `outcomes.check_outcomes`: twice, missing, present after a failure, after the moment, unsent | Atomic, Durable, RetryIsSafe, NoDirtyRead | `bank/judge.rs` `check_outcomes` |
| `outcomes.check_count` | Fresh, NoDirtyRead | `check_count`, by the ledger's `Timeline`, which had the same rule |
| `outcomes.check_order` | Ordered | `check_order` |
| `ledger.check_books`: surges, terms, lines, running balances, accounts, money, messages | Durable, Atomic, Queue | `bank/ledger.rs` `check_books` |
| `ledger.check_reads`: ids, balances, totals | Ordered, Fresh, NoDirtyRead, Consistent | `bank/ledger.rs` `check_reads` |
| `large`: lanes, counts, whole batches, own writes | Atomic, Fresh, NoDirtyRead, Consistent | `bank/large.rs` |
| `procedures`: the first steps only, none after 57P03, their count | Atomic, RetryIsSafe | `bank/procedures.rs` |
| `partitions`: coins, moves, whole counts | Atomic, Consistent | `bank/partitions.rs` |
| `migrations`: lines, defaults, counts | Atomic, Fresh, NoDirtyRead, Consistent | `bank/migrations.rs` |
| `feeds`: jobs, rings, events below xmin, unique ids, notifications missed, doubled, swapped or invented | Queue, Atomic, Outbox, Notified | `bank/feeds.rs` |
| `counters`: raises, days, the limit, guards, draws | Atomic, Serializable, Ordered, Fresh, NoDirtyRead | `bank/counters.rs` |
| `standby.check_reads` | Standby | `bank/standby.rs` |
| `payday`: counts, remainders, totals, its audit, waits, errors, fees | seven | `bank/payday.rs` |
| `checker.violations`: no books, a kind that never succeeded, copies that differ, inherited evidence | Live, and each copy's own | `bank/judge.rs` `check` |
| `checker.violations`: events | any | `History::events` |
| `checker.check_errors`: hangs, SQLSTATEs, timeouts that were set, 53100 only for writes on full disks | Live, KnownErrors | `checker/mod.rs` `check_answer`, `Operation::is_undisturbed` |
| `checker.check_faults`: no node served; served without a lease | Live, Lease | `check_episode` |
| `campaign.inflict`: a bystander serves within 30 s; all commit afterwards | Live | `campaign/mod.rs` `endure` |
| `campaign.inflict`: no new folder in a gentle fault | Backup | `suffer`, `Fault::is_gentle` |
| `campaign.mend`: a process ended by itself; panics in logs; a client's own error | Live | `repair`, `Cluster::panics`, `Clients::stop` |
| `campaign`: building and promoting standbys, two restores, a last power cut, `tidepool check` of each | Standby, Backup, Durable, Consistent | `campaign/copies.rs` |
| `peak.py`, `load.Surge` | | `campaign/peak.rs`, `bank/surge.rs` |
| `lies.py`: every lie, and about twenty more | all | `tests/doctored_bank.rs` |

### Faults and drills

| Was | Is |
|---|---|
| `calm`, `kill-node`, `isolate-node`, `deafen-node`, `replace-disk` | The ledger's `calm`, `kill-node`, `cut-from-all`, `cut-incoming`, `wipe-store` (which formats an ext4 anew) |
| `kill-in-turn`, `pause-nodes`, `stutter`, `leave`, `kill-backup` | `kill-several-in-turn`, `pause-sixth`, `stutter-two`, `leave-third`, `kill-backup-and-node`, since the ledger's of those names differ |
| `stall-stores`, `medley`, `isolate-zone`, `cut-leaders-zone-from-another`, `cut-followers-zones-apart`, the three power cuts, the three of full disks | The same names, in `campaign/zones.rs` |
| `failing-disks`, `passing-read-errors`, `waits-are-bounded`, `status-and-alerts` | `drills/failures.rs` |
| `archive-out-of-reach`, `backlog-overflows`, `standby-loses-power`, `upgrade-from-a-crash` | `drills/archives.rs` |
| `certificates`, `roles-across-nodes` | `drills/access.rs` |

### What differs

Stricter:

- A FATAL error other than 57P01 now means that the bank's transaction did not commit. It used to leave the outcome unknown.
- A COMMIT that answers ROLLBACK, and a query without its one row, break `Consistent`. The latter used to crash the client.
- The ids that the styles `outbox` and `orm` are told are compared with the books too.
- For the ledger: all processes must be ready within one 90 s, where each had its own. A backup that ends by itself breaks `Live`. `tidepool check` has 180 s.
  The archive must reach the present by what `restore --dry-run` prints.

Otherwise:

- A fault that can't be made now ends the faults. The bank's audit went on to the next. Either way `Live` is broken.
- The bank's books are read by the auditor's own client, where psql did it. The limit of 90 s is now on silence, and not on the whole query.
- Most waits poll every 20 ms, and the bank's did every 100.

### Trials

On a release build of `0f2cabe1`, on four busy cores:

| Run | Result |
|---|---|
| `small`; `medium`, with all 21 of the bank's faults | Every promise kept, in 67,000 and 127,000 operations |
| `peak`, cut down to 4 nodes and 48 clients, with its 12 faults | Kept, with 411,000 transfers of payday |
| `peak` with 24 nodes, but 48 clients and three faults | Kept |
| Both sets of clients, with timeouts, on hosts, through faults of both | Kept |
| The ledger with added stores and a restore; with small disks and relays; CI's four campaigns | Kept |
| The ten drills, the upgrade from that same build | Kept, but for one run of `status-and-alerts` |
| The bank's clients on PostgreSQL 15 | Kept. That record is the sample that the tests doctor. |

`full`, `peak` at its real size and the ledger's 19 campaigns need 32 quiet cores, and have not been run since the merge.

**One drill failed once in seven runs.** `status-and-alerts` waited 90 s for 53100 on full disks. The first guess was the port's shorter pause between
inserts, 20 ms for 100. That was wrong: it passed with 20 ms, with 100 and with none. The pause is 100 ms again. The logs point at the product:
see [its file](bugs/second-run-outlives-its-marks.md).
