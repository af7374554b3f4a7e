# The simulator: how it judges, and what it found

**The problem.** To check a read exactly, one must know the order of commits, and clients are not
told it. Searching for an order that explains a history is slow, and weak where increments commute.

**What we chose.** The checkers read the order from the log entries, as a witness, and take the
contents from the clients' requests. A wrong timestamp can then only make a run fail. Each increment
also adds a random number to a second column, so a row shows which of the concurrent ones it includes.
The search was not built.

**Time goes where the faults are.** A lease takes a second to run out, and a transaction a
millisecond. Clients therefore work flat out only around a fault or a change of view. An average run
has 9 simulated seconds, 1,400 transactions and 72,000 events, and takes a third of a second of one
thread on a busy machine.

## Bugs found

| Seed | Bug | Harm |
|---|---|---|
| 557 | Two owners in a row died in mid-split (`ghost-writes.md`). | lost commits |
| 21 | KEY SHARE missed a write that was acknowledged and not yet installed. | stale reads, false foreign key errors |
| 19 | The schema version did not rise between two closers of one gate. | DDL on a stale catalog |
| 1076 | An evicted node said "committed" to a transaction that wrote nothing. | locks that had not held |
| 8 | A deposed leader that had been cut off condemned every node. | a cut of one store evicted all nodes |
| 1325 | A commit from before a recovery closed its gate on a node that joined. | a table blocked for good |
| 11 | A node that left under load never saw its links settled. | it never left |
| 3297 | A lock whose release was only slow counted towards a deadlock. | a false 40P01 |
| 802 | SERIALIZABLE validated one page at a time, and could not be cancelled. | readers waited for seconds |
| 9859 | With stale routes, one scan request walked hundreds of pages in a row. | a slow scan |
| 430 | A reverse scan followed a survey that chased a growing tail. | it waited until the inserts stopped |
| 623 | A retired log was never deleted, if all who knew of it died. | a leak |

Seed 1325 failed only with an unrelated bug planted, which changed the course of the run. It was
noticed because that bug was "caught" by a rule that it had no way to break.

Seed 802 still broke the `wait` rule after its fix, behind validations of thousands of tiny pages.
That readers wait for those is by design, so the rule now counts from when they end. Its limit stayed.
At first any such commit excused any read. A review narrowed that to a commit that writes a row which
the read asked for.

## Planted bugs

`scripts/plant-bugs` applies each patch in `crates/simulator/bugs` and runs seeds from 0, at most
1,500. The six that matter most, on the finished simulator:

| Bug | First seed that fails | Rule |
|---|---|---|
| no fence | 263 | fence |
| no lease check | 6 | lease |
| acknowledge before sync | 15 | stale page |
| skip one log in the replay | 0 | horizon |
| apply a record twice | 0 | horizon |
| a wiped store answers "absent" | 49 | stale page |

The others were run on earlier versions of it, so their seeds will differ now:

| Bug | Seed | Rule | Bug | Seed | Rule |
|---|---|---|---|---|---|
| copies-not-revoked | 4 | ownership | reader-ignores-committer | 1 | snapshot |
| deposed-leader-condemns | 389 | eviction | refuse-without-waiting | 2 | refusal |
| escrow-ignores-others | 1 | escrow | retired-log-leaks | 623 | liveness |
| joiner-ignores-gates | 9 | exclusion | retry-after-logging | 38 | retry |
| key-share-ignores-writers | 23 | newest | schema-version-stays | 0 | schema |
| leaver-waits-for-reports | 11 | liveness | survivors-do-not-replay | 3 | money |
| no-deadlock-detection | 0 | liveness | version-without-epoch | 48 | assertion |
| no-margin-for-drift | 118 | lease | watermark-ignores-installs | 32 | horizon |
| no-validation | 2 | serializable | no-write-back | 566 | stale page |
| page-in-transit-holds-nothing | 502 | horizon | | | |

**What the first attempt taught.** It missed "no fence" in 1,500 seeds, and needed over 400 for the
lease and the wiped store. A zombie heard of its eviction before any store could answer it, and
stores mended their differences before those could matter. Now the connections of a mended cut resume
one by one, faults often end in the middle of the recovery that they caused, some seeds' stores seldom
compare, and leases and fences are checked directly.

**What it misses.** These need several rare things at once, and so `plant-bugs` exits with a failure
unless it is given names or far more seeds:

- `cut-not-repeated` and `empty-commit-without-lease` were missed in 1,500 seeds, though each was once
  found for real. `replay-leaves-page-clean` has not been caught. The models catch the first and the last.
- `old-era-closes-gate` and `deadlock-through-slow-release` have not been run as patches.
- An acknowledgment that outlives its store's boot (1,500 seeds), and sealing without agreement
  (3,000), were missed and are not kept as patches. The sealing model has both safeguards.

## Sweeps

Seeds 0 to 9,999 took 596 s on six threads: 14.3 million transactions, 95,217 node crashes, 96,390
evictions, 27,510 store crashes, 5,062 disks wiped or rolled back, 1.8 million splits and 5.9 million
page transfers. One failed, seed 9859 above.

After that fix, and with surveys added, seed 430 failed. After its fix too, seeds 0 to 4,499 all
passed. Then seeds 0 to 9,999 all passed, on `10ec7ec` and again on `911e401`.
