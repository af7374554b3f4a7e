# Audit of 1 January 2027

Made by someone who wrote none of the database. [`crates/testing/blackbox`](../../crates/testing/blackbox) knows it only by
its command line and PostgreSQL's protocol. Clients on every node run a small ledger and record each
request and answer, while real processes fail. The record is then checked against each promise.

**No run on unaltered code showed a lost commit, a wrong answer or a crash.** Ten runs stalled or
failed, and each was traced to the audit's own machinery; [they are listed](#runs-that-failed). Power cuts were
[not tested](#not-tested).

```sh
cargo build --release && scripts/audit     # repeat it, as since extended for release.md
tidepool-blackbox run --help                  # one campaign, on a cluster of its own
tidepool-blackbox record --help               # any running cluster, with faults made from outside
tidepool-blackbox check history.jsonl         # a saved record
```

Three short campaigns run with the tests, in `crates/app/tidepool/tests/cluster/audit.rs`.

## The promises

From the design's six, the README, `docs/`, and the READMEs of `node`, `fusion`, `store` and `control`.

| Promise | Checker | What it demands |
|---|---|---|
| An acknowledged commit survives any nodes, a restart of everything, and any one disk (1, 6) | `Durable` | Each is in the books, read at the end and again after `kill -9` of everything. |
| Commits are atomic and no update is lost (2), under each `tidepool.increments` | `Atomic` | Every balance and counter is exactly what the transfers in the books make it. A batch is whole or absent. |
| A later transaction sees a commit (3); no read is stale (5); no read right outlives a grant | `Fresh` | A read shows all that was acknowledged, or was seen by anyone, before it began. |
| Nothing is readable before it is durable | `NoDirtyRead` | A read shows no more than had begun, of what is finally in the books. |
| A node without a lease stops serving, and its late writes are fenced (4) | `Lease`, `Fresh`, `Atomic` | Nothing succeeds on a node from 2 s after it was cut from the stores. Sleeping clients queue requests at paused nodes. |
| 40001, 40P01 and 57P03 mean "never commits" | `RetryIsSafe` | No such transaction is in the books. Nor is one that timed out, broke a constraint or rolled back. |
| A snapshot is one moment; an index matches its table | `Consistent` | Money, counters, counts and one account's history agree, by index and by scan. |
| Escrow keeps every CHECK; keys and sequence values are unique | `Constraints` | Eight accounts are always near zero, and clients race for keys. |
| SERIALIZABLE validates its reads | `Serializable` | Two guards are never both off duty. |
| Only the documented errors | `KnownErrors` | Those above, 08007, and the one that a request provokes on purpose. |
| Joining and SIGTERM abort nothing on other nodes | `Graceful` | Their clients get no error that a calm cluster would not give. |
| The rest go on; nodes and stores rejoin by themselves; deadlocks are found; no request hangs | `Live` | The others commit *during* each fault and all do after it, within 90 s. No process ends or panics. |

Transfers go as a function call, a pipeline, a statement at a time, with FOR UPDATE, under REPEATABLE
READ, in an order that deadlocks, and with ROLLBACK. Six in ten add to one hot row. Beside them run
COPY, updates of keys, statements with timeouts of a few milliseconds, and in some runs index builds
and table rewrites.

**The checkers can fail.** `crates/testing/blackbox/tests/doctored.rs` puts lies into a true history, at least one
for each checker. Three bugs were also planted in a real binary, one at a time:

| Planted | Caught by |
|---|---|
| A lease lasts 60 s longer | `Fresh`, once in two pauses and a cut |
| Recovery skips one log | `KnownErrors` and `Live`: the tables were gone |
| 57P03 in place of 08007 | `RetryIsSafe` 106 times, `NoDirtyRead` 354 times |

## The faults

There are 40, in `crates/testing/blackbox/src/campaign.rs`, counting a calm spell for comparison.

- **Nodes:** kill, 10 s pause and SIGTERM of one, of the one that serves timestamps, of half and of all.
  A second kill in mid-recovery. A kill during a handover. Pauses about as long as a lease.
- **Cuts**, through relays: from everyone, from peers, from stores, outgoing only, incoming only, one
  pair, and a node with a store. Bytes that were held back arrive late. Resets of every connection.
- **Stores:** killed, paused, slow, cut off, wiped, rolled back, bit-flipped, killed while catching up,
  and two down at once. One lags, and then a second loses its disk as all nodes die.
- `kill -9` of everything, and storms of overlapping kills, pauses and cuts.

## The runs

`scripts/audit`, on commit `50b93b9`, built without `--release`. Every promise was kept in each.

| Nodes | Placement | Cache (MiB) | Also | Faults | Operations | Transfers in the books | Outcome unknown |
|---|---|---|---|---|---|---|---|
| 4 | adaptive | 2 | fast path | 40 | 148,586 | 75,295 | 253 |
| 4 | pages | 1 | | 40 | 57,948 | 16,605 | 142 |
| 4 | operations | 2 | schema changes, two threads | 40 | 76,706 | 22,370 | 135 |
| 24 | adaptive | 1 | fast path, no relays | 5 | 6,618 | 3,062 | 3 |
| 24 | pages | 1 | fast path | 3 | 3,278 | 1,158 | 101 |
| 24 | operations | 1 | fast path | 3 | 5,011 | 1,744 | 155 |

**Repeated after the last fixes**, with the same seeds, on optimized builds and a quiet machine.

- On `936233f` five campaigns passed and **one failed**: with 4 nodes and `pages`, a client of a
  staying node got 40001 while others left. It had met another client's change of the same row's
  primary key, which PostgreSQL would have followed. The system was changed to run such a statement
  again; the audit was not.
- On `911e401`, the last commit that changes code, all six passed: 131 faults, 775,925 operations and
  424,791 transfers. With 24 nodes, other nodes' clients waited at most 1.4 s for a node that was
  killed or paused, and 12 ms for a store.

Power cuts and clock jumps have [a report of their own](separate-machines.md).

Earlier, on builds of the half hour before `50b93b9`, thirteen more campaigns passed: 291 faults, 878,310
operations and 382,759 transfers. Nine had 4 or 5 nodes and four had 24, in every placement mode, with
1 to 4 threads and 1 to 64 MiB of cache.

## Waits

The longest wait of any client of another node, in milliseconds, as the range over those earlier
campaigns. **These are not benchmarks.** The 32 cores were shared, at load averages of 40 to 110, and
most runs went through the relays. The calm row shows the noise.

| Fault | 4 nodes | 24 nodes | Target |
|---|---|---|---|
| None | 205 to 572 | 450 | |
| SIGTERM of one node or half, and their return | 35 to 730 | 284 to 1,954 | |
| A node is killed | 1,365 to 2,255 | 1,961 to 2,944 | 3,000 |
| A node is paused | 1,331 to 1,632 | 1,865 to 2,449 | 3,000 |
| A node is cut off | 1,323 to 2,605 | 1,630 to 3,503 | |
| A second node is killed in mid-recovery | 2,725 to 3,149 | 3,129 to 4,826 | |
| A store is killed or paused | 70 to 863 | 458 to 788 | 500 |

So the target for a node was met at 4 nodes, and only barely at 24: one of the failed runs below had
3,016 for a kill and 3,128 for a pause. The target for a store was missed in many runs, at this noise.

## Findings

None breaks one of the promises above. They come from the runs, and from reading the code for commits, membership,
replay, checkpoints, handover, locks, escrow, sealing, leases, sequences and speculation.

1. **Joining is fragile when new connections are slow.** A node applies only if it has reached *every*
   member within the last 2 s, and calls each one twice a second on a new connection. With 13 nodes
   outside and 11 inside, behind a relay that could not keep up, that load kept all 13 out for as long as
   the run lasted. The members served on. It did not happen without that relay.
2. **A member whose links to the stores' logs can't be made keeps its lease**, if its links to the
   control plane stand. One sat in `Sealing` for 90 s as the only member, and no other could join it.
   That was seen only while no new connection worked at all. A node that runs out of file descriptors
   might do the same.
3. **Two deaths in a row cost two leases**, so a client may then wait over 3 s.
4. **A store is ready before it has read its payloads** (read in its README, not provoked). Damage may
   lie unnoticed until the scrub comes by, so "one bad disk at a time" lasts until then, not until `/ready`.
5. **At 24 nodes and a modest rate, every transfer queued for its `bigserial`.** A node that drew fewer
   than 64 values a second drew them one at a time, and the queue kept it that slow. After twelve joins
   a client waited 6.4 s. Side by side, the same campaign made 2,742 transfers, and 8,904 with `CACHE 1000`,
   which also cut the wait for a killed or paused store from 808 ms to 243. All 24-node waits above
   include this. *Eased:* other nodes' draws now count as demand, which gave 4,365 transfers against
   2,200 in one noisy pair of runs, with no gain in the longest wait at the start.
6. **`statement_timeout` did not end that wait.** A limit under 30 ms was reported after 6 s. Not fixed.

## Runs that failed

Each part of the audit that was wrong was replaced, and the runs repeated with the same seeds and limits.
The failed runs ended before their books were read.

| Runs | What was seen | Cause |
|---|---|---|
| 1 | A store ended with SIGHUP | The shell that had started the run exited while the store was paused. |
| 7 | Nodes could not rejoin, or all lost their leases | The relays fell behind in finding out who had made each connection, and so stalled them. |
| 1 of those | Errors during a SIGTERM, on another node | Sleeping clients had only then learnt of their *own* node's earlier SIGTERM. |
| 2 | 24 nodes could not all join; once, two were evicted during a join | The relays took two threads a connection, and their accept queues overflowed. A third run, made to see that, was stopped by hand. |

A second reader checked the first two replacements and found both too lenient: one could let the last
bytes of a closed connection through a cut, and the other excused too many errors. Both were tightened.

## Not tested

- **Lost unsynced writes.** `kill -9` leaves the kernel's cache whole, so a missing `fsync` would pass.
  Nor were separate machines, clock jumps or drift, or encrypted links tested.
- Full disks, I/O errors, two lost disks and `accept-loss`, more than three stores, and `add-stores`.
- Peak load and large data. The most was about 12,000 requests a second offered, and 156,000 transfers.
  No log came near its limit, and no fault lasted long enough to meet the 10 s and 30 s timeouts.
- Backups, foreign keys, advisory locks, savepoints and cursors through faults.
- That a CHECK or a conflict *had* to refuse a transaction; that increments wait exactly as
  `docs/guarantees.md` says; and serializability beyond one case of write skew.
- The inner invariants, such as one owner for a page, except as far as a client would see them broken.
