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
| 19 | The schema version did not rise between two closers of one table lock. | DDL on a stale catalog |
| 1076 | An evicted node said "committed" to a transaction that wrote nothing. | locks that had not held |
| 8 | A deposed leader that had been cut off condemned every node. | a cut of one store evicted all nodes |
| 1325 | A commit from before a recovery closed its table lock on a node that joined. | a table blocked for good |
| 11 | A node that left under load never saw its links settled. | it never left |
| 3297 | A lock whose release was only slow counted towards a deadlock. | a false 40P01 |
| 802 | SERIALIZABLE validated one page at a time, and could not be cancelled. | readers waited for seconds |
| 9859 | With stale routes, one scan request walked hundreds of pages in a row. | a slow scan |
| 430 | A reverse scan followed a survey that chased a growing tail. | it waited until the inserts stopped |
| 623 | A retired log was never deleted, if all who knew of it died. | a leak |
| 250 | Only the member that sealed a log carried its fence on page reads. | could lose commits |
| 105 | A leaving node's release was sent back to it after it had gone. | a row locked for good |

Seed 1325 failed only with an unrelated bug planted, which changed the course of the run. It was
noticed because that bug was "caught" by a rule that it had no way to break.

Seed 802 still broke the `wait` rule after its fix, behind validations of thousands of tiny pages.
That readers wait for those is by design, so the rule now counts from when they end. Its limit stayed.
At first any such commit excused any read. A review narrowed that to a commit that writes a row which
the read asked for.

## Planted bugs

The bugs are now [switches in the source](one-auditor.md#planted-bugs). This is how they were found as patches.

`scripts/plant-bugs` applies each patch in `crates/testing/simulator/bugs` and runs seeds until one fails, at most 3,000. It
keeps those seeds in `bugs/seeds.txt` and tries them first the next time. A seed's course moves with any change to the system,
but its shape stays, so it often catches the bug again. The time then goes to the compiler. A catch counts only if the same seed
passes without the bug: that check has since shown two real bugs, which would have passed for six planted ones. The bugs of the
SQL layers are in [their own entry](sql-in-the-simulator.md).

**What the first attempt taught.** It missed "no fence" in 1,500 seeds, and needed over 400 for the
lease and the wiped store. A zombie heard of its eviction before any store could answer it, and
stores mended their differences before those could matter. Now the connections of a mended cut resume
one by one, faults often end in the middle of the recovery that they caused, some seeds' stores seldom
compare, and leases and fences are checked directly.

**What the second attempt taught.** Five bugs that need several rare things at once had been missed
in 1,500 seeds or never run, and three in the early timestamps were missed in 500. More random
faults did not help. *Ambushes* did: faults aimed at one point of one transaction. They come after a
seed's old rounds and draw from a stream of their own, so old seeds keep their shape. Three rules also
look closer. `horizon` counts only page versions that a writer was told of. `fence` forbids telling an
evicted node of a write that a read has missed, which found a real bug. `eviction` lets only a leader
condemn. See [the reading of the code](audits/code-reading.md).

**What the third attempt taught.** A bug that luck once found can drift out of reach as the system changes.
Five took hundreds or thousands of seeds, or were given up on. Two of them now trip an assertion at the cause, where
before a rare crash had to show the effect: `heir-absorbs-in-split`, and `page-in-transit-holds-nothing`
(1,760 seeds, now 113). Three have an ambush: `retired-log-leaks`, `commit-without-lease` and
`surrender-before-all-shards-stop`.

**What the fourth attempt taught.** Two bugs were missed in 3,000 and 600 seeds, and each needed an ambush of its own.

- `guess-taken-for-snapshot` shows only if a writer's answer to a probe overtakes its install. Both leave on one channel, so no delay can
  do that, unless the install has a longer way: to where the row was locked, and then after the row. `client/overtake.rs` splits the page
  in between, and slows that first leg. Seed 8 caught it, and the same ambush catches `dropped-tree-keeps-locks`.
- `sql-follower-tells-of-unknown` needs a sequencer that dies with records in hand, and a follower's node that loses its lease before the
  replay. `sql/ambush.rs` does both. At first it struck after a fixed time, often before any chain had formed, and took 443 seeds. Waiting
  for ten forwarded commits brought that to 140.

Once transactions outlived a recovery, more went out of reach. A session now loses its locks only if its own node is evicted, so
`sql-advisory-lock-lost` passed 483 seeds, and got a rule and an ambush of its own. `relock-outlives-transaction` passed about 900: a release
overtakes a lock that is being taken again only if that is held back for a later batch, so its ambush holds 10,000 locks.
`survivor-keeps-early-timestamp` got one that commits on a quiet page just after the coordinator has died.

**What it misses.**

- `no-write-back` takes from 300 to 1,400 seeds, so a change may push it past 3,000.
- `deposed-leader-condemns` also removes a second, later safeguard, which keeps leases from running
  out at a leader that has no quorum. Only the direct rule catches it: without that, 1,200 seeds passed.
- An acknowledgment that outlives its store's boot (1,500 seeds), and sealing without agreement
  (3,000), were missed and are not kept as patches. The sealing model has both safeguards.

## Sweeps

Seeds 0 to 9,999 took 596 s on six threads: 14.3 million transactions, 95,217 node crashes, 96,390
evictions, 27,510 store crashes, 5,062 disks wiped or rolled back, 1.8 million splits and 5.9 million
page transfers. One failed, seed 9859 above.

After that fix, and with surveys added, seed 430 failed. After its fix too, seeds 0 to 4,499 all
passed. Then seeds 0 to 9,999 all passed, on `10ec7ec` and again on `911e401`.

**Three that stayed open for a while.** In seed 2564 a read waited 1.2 s. We had blamed its detour from a
retired leaf, which was wrong: it stood behind a SERIALIZABLE commit that validated 700 leaves on a node
without routes. In seed 35081 a scan crawled for 40 s. Both fetched each inner page only when they came
to it, and so were never wider than one parent. They now fetch ahead (`Routes::missing_ahead`). In seed
24100 a clock jumped and a young snapshot counted as too old; see [old snapshots](old-snapshots.md).
Once that had changed the course of seed 430, it showed a fourth: after a detour, an operation kept to right
links all the way to its key. All four are also scripted in `crates/compute/node/tests/scenarios`, since a seed's course does not outlast a fix.
A later course of seed 430 showed a fifth: each shortcut of a detour ended at a retired page, and sent it back to
where it had begun. It walked the same leaves three times, in 1.22 s. It now resumes where it had got to.

Seeds 100,000 to 111,999 then found one more, twice (104240, 105198). A node that woke from a pause took a commit
without its lease, and the record reached its log just before the seal. Nothing was lost, but promise 4 says that
such a node takes no write. A commit now waits for the lease.

**Lost links.** A node that was cut off during a commit of 8,000 leaves took the links to them along. The first scan
then found them one store read at a time, which took over 40 s on the slow disks of `--seed 582 --stack full --chains`
at 8eee7b0. Now whoever made the pages sends their links again in the next era (`compute/cache/src/relink.rs`): in the
same history, 17 lines of the trace speak of surveys, where 2,080 did. The maker may die too, so each page's home also
remembers the link of a page that it was sent. With maker and parent both killed, recovering and scanning 1,000 new leaves
takes 250 hops in a row, where it took 1,289 (`cold_routes.rs`). Only if all nodes die within a moment of the split does the slow
walk remain. It gives no wrong answer, and mends the links. A cut page that listed its pieces would cure that too, but changes
the format. Guessing the pieces from their consecutive numbers would load pages of splits that never happened.

**A detour that set out too far left.** In `--seed 430 --stack full`, a stale route sent a detour 200 leaves to the left of
its goal, and it walked back through cold pages for 1.9 s. We first blamed the retired leaves; the trace showed that all but two
were live. A detour now tries a fresh route after 8, 16, 32... steps, which more than halved that seed's detour messages.

Seed 93 later showed what was left. The fresh route led to another retired leaf, whose heir was as stale, and so sent the detour back to
its start five times in 3 s. A detour that has walked far now goes by routes alone (`cold_routes.rs`).

**A lock on a dropped tree** (`--seed 701134 --stack full --sql`). A tree was dropped while a commit's installs were on their
way. They came to a page that had split and been evicted, the stores said "dropped", and their locks stayed on one of its pieces.

| Option | Verdict |
|---|---|
| Clear the tree's locks | Wrong: an old snapshot then reads the page without the commit. |
| Evict its pages without writing them | Wrong: a drop may be on one store only, so the old page can be loaded again. |
| Tell all nodes of every drop | Each temporary table would cost every thread a pass over its cache. |
| **Tell all nodes when an install or a release is turned away** | Chosen (`compute/cache/src/dropped.rs`). From then on they run nothing on the tree. |

**A convoy behind ALTER DOMAIN** (`--seed 700866 --stack full --sql`). Forty clients each kept a table closed while they scanned it,
and a node whose clients all queued behind them committed nothing for 40 s. We had blamed the locks. The trace showed
scans of 700 leaves that took up to 316 requests, for two reasons that slow real queries too:

- A scan with a filter asked for more at once only when it had returned rows. One that found nothing read two leaves a round trip
  to the end. Now each blank answer widens it.
- Routes were doubted only if they had wasted a read. Those that took all new leaves for the last one wasted none, so a node read
  whatever had been appended one leaf at a time. Three short answers in a row now make it fetch them again.

The same scans now take 10 to 20 requests. An ALTER DOMAIN that fails at once or changes nothing no longer closes any table.
One that validates still keeps readers out, where PostgreSQL stops only writers.

**A reader that starved at a tail** (`--seed 1003128 --stack full`). A split made the readers that waited on its page start again, and
so wait for the writers who had come since. With a slow store, those writers' installs waited for the next split, and one scan was
passed on for 2.1 s. A reader now takes its list of writers along to its piece. That was not enough: the seed then failed with a
scan that sat through two splits, of 0.7 s each. Installs that a reader is waiting for now go ahead during a split, until the page is eight times as stretched.
Its third failure was a claim that could not be cancelled while it waited behind a gap, which we had thought always brief.

**A node that was admitted dead** (`--seed 1016452 --stack full`). Told to leave just after it had applied to join, it ended at once, and the
others waited 1.3 s for its eviction. It now waits for the answer, for at most a lease, and then leaves in the usual way.

**A sweep of 50,000 fresh seeds passed** (`cb847feb`, `--first 1000000`), at the third try. Seeds 1003128 and 1016452 failed the first two.

**All 106 planted bugs at once** (`faead604`). 105 were caught. The hunt for `sql-rehearsal-answers` never ended, since with that bug some seeds
loop before they fail. Its recorded seeds now catch it at once, and a hunt has a time limit.

**Cured, or only moved?** Any fix changes a seed's course, so its passing proves little. `--like` runs the seed's shape under other seeds.
With `--like 2000924 --sql`, 7 of 40 runs had a false deadlock behind a spilled row, and after that fix none of 60. The shapes of 701134, 700866
and 1003128 passed 30, 12 and 40 runs.

**Sweeps after the outside review's bugs were fixed.** Seeds from 1,000,000 had been swept before, so these lie between 3,000,000 and 3,400,000.
Each ran once. We changed to a new build after each fix, sometimes just before it was committed, so only the last row had all those fixes.

| Code | Plain | `--sql` | `--chains` | `--spills` | Failed |
|---|--:|--:|--:|--:|---|
| `2e5b61d` | 5,000 | 1,900 | 5,550 | 660 | 3300484 |
| `26aaa84` | 1,500 | 700 | 1,650 | 180 | 3101313 |
| `2fcc255` | 2,500 | 900 | 2,550 | 270 | 3151176 |
| `c720951` | 7,250 | 3,300 | 3,900 | 510 | 3050671 |
| `b3e85ec` | 6,750 | 2,600 | 3,150 | 270 | none |
| All | 23,000 | 9,400 | 16,800 | 1,890 | 4 |

- `--seed 3300484 --stack full --spills`: [a queue of spilling transactions drains too slowly](bugs/queue-of-spilling-transactions-drains-slowly.md). A known issue.
- `--seed 3101313 --stack ideal --sql`: [a commit was followed by 57P01 in the same answer](bugs/commit-reported-as-lost-advisory-locks.md). Fixed.
- `--seed 3151176 --stack full --sql`: [an expired snapshot saw a move that never was](bugs/expired-snapshot-sees-a-move.md). Fixed.
- `--seed 3050671 --stack full`: [a dead node's log was not retired](bugs/log-taken-for-retired-too-soon.md). Fixed.

With its fix, each of the last three took the same course up to the point of failure, and passed. None has a planted bug:
each showed once in thousands of seeds, which is more than a hunt runs.

**All 115 planted bugs were caught after the fixes**, on commits between `6fc9ed6` and `c720951`. Four were missed by their recorded seeds and the first 300,
since the fixes had changed those seeds' courses. Three of them were caught within 3,000. `no-write-back` was caught by seed 3449, in a hunt by hand.

**Sweeps after the last fixes**, with seeds from 4,000,000 on. Each ran once. Nothing below SQL changed after `e5524d36`, and plain and `--chains`
runs use no SQL. So the last two rows are of the final code, but for the first one's `--spills`.

| Code | Plain | `--sql` | `--chains` | `--spills` | Failed |
|---|--:|--:|--:|--:|---|
| `c69e8abf` | 8,000 | | 4,000 | | none |
| `e5524d36` | 20,000 | 200 | 10,000 | 1,000 | none |
| `fc6769a4` | | 10,000 | | 500 | 4900311 |

`--seed 4900311 --stack full --spills` is [the slow queue](bugs/queue-of-spilling-transactions-drains-slowly.md) again, with pages of 128 bytes and
caches of 4 KiB. It kept moving, and its last client had just got the lock.

All 115 planted bugs were caught at `d7928c90`, and the 26 that need SQL again at `fc6769a4`.
