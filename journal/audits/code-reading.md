# A reading of the commit, fencing and recovery code

A reader who wrote none of it looked for ways to break it, on 2027-01-01.

**What is promised:** the six promises of [guarantees.md](../../docs/guarantees.md), and there too: that 40001,
40P01 and 57P03 mean "never will commit", that increments break no bound, PostgreSQL's isolation
levels, and a bound on every wait but a lock's. The README adds that any nodes, or one disk of three,
may be lost.

**What was read,** each against its README: `node`, `fusion`, `tree`, `quorum`, `store`, `control`,
`consensus`, `host`, `server/src/node`, and the parts of `backup` that read logs. Later changes to the
commit path were read as diffs, up to the packing of bulk loads (`74dc14b`).

## Found and fixed

| Harm | Cause | Shown by |
|---|---|---|
| Could lose commits | Only the member that sealed a log carried its fence on page reads. An evicted node could be told of a page write that the new owner had missed, and trim its log. | The simulator's `fence` rule shows the missed write; the loss that follows is reasoned, not reproduced. Planted as `only-the-sealer-fences`. |
| Stale read | With several threads, a request was checked against the lease by a clock reading from before it came. | A test, which went with the design that had the defect |
| Stale read | In an open transaction, an evicted node answered from `pg_catalog` with no check of its lease. | Real processes; cluster `schema` |
| A row locked for good | A leaving node's release was sent back to it after it had gone. | Simulator; planted as `release-returned-to-leaver` |
| Any client could abort a node, and then those that replayed its log | Old snapshots on a 16 MB row grew a page past the largest frame. | A real process; `node/tests/big_pages.rs` |
| A store's index took far more memory than planned | A section held at most one page of each node. | Reading; not measured |

A later change to checkpoints (`86d1b45`) dropped part of the fix for big pages. Its test failed, and
the fix was put back.

## Known, and not fixed

All of these are from reading, and none has a test.

- Within an open transaction, an evicted node still resolves names from its copy of the catalog. That
  shows in a cast to `regclass` and in errors such as 42P01. Catalog views and functions check the lease.
- Epochs run out at 2^20, with an assertion. A node that flaps for weeks could get there.
- More than 64 different old snapshots on one node stop all folding until some end.

## Not tested

The simulator runs neither openraft, SQL, backups, the threads of the server, the relay's
thread, nor a weakened lock (`Request::Weaken`). Beyond their own tests, those were only read. No real
disk lost power. The `has_had_deleter` excuse in `check/claims.rs` is broad: any earlier lock for a
deletion of the row will do.

## Changes to tests, reviewed

| Change | As strict as before? |
|---|---|
| The simulator's `least_rows_per_gap: 2` | The checks, yes. But no seed ran the shipped value, 32. A fifth of them now do. |
| `unlike/moved-rows.txt` in `911e401` | Yes: all six cases of 40001 remain, inside a transaction. The new rerun under autocommit is checked for only one of them, and only by its tag. |
| `is_bystander` in `crates/testing/blackbox` | Stricter. It still excuses the first failure on a connection whose own node had an earlier fault. |
| `check/waits.rs` | No. It excused a reader for all the time that a SERIALIZABLE writer waited for locks. Now it doesn't. No planted bug shows the difference. |

What the simulator now catches is in [its journal](../../journal/simulator.md).
