# No install is late, and a lost page quarantines its tree

**The problem.** Release 0.6 lost acknowledged commits in four ways, which outside testers showed with `kill -9`. [One](bugs/heir-takes-pending-inserts-for-repeats.md) was lazy replay's own.
The others ([two](bugs/intents-resolved-before-late-ones.md), and [one](bugs/leaver-takes-late-installs-along.md)) came of *late installs*: the cluster opened after 50 ms, and trees that still lacked writes were to wait.
That wait was where an operation starts. A sample, the answer to a watch, and a node's leave do not pass there.

| Option | What decided |
|---|---|
| Guard the three places | Nothing would keep a fourth from being written. Blind claims and installs must pass, so the pages move, split and count as contended |
| Move the wait to the page's owner, and store what each shard owes | Sound, perhaps, but the watermark, leaves and relocks all keep a special case, for a state that arises in every large recovery |
| **Delete late installs** | "All logged commits are installed or pending" is true again when anyone opens. Keys enter a leaf only by a load or by absorbing, and both ask |

## Lost pages

Late installs were also what kept a page that all stores have lost from closing the cluster, though not if a prepared transaction had locked it.

| Option | What decided |
|---|---|
| Let the operations wait at that page, and open | A parent's link is only a hint. The key may belong to a neighbour that others can reach, and only the lost fences could tell |
| Give up on a tree after some time | A slow disk would then close tables. The stores already say that a page is lost |
| Let the tree's users wait until the page is back | That is late installs again, and ROLLBACK PREPARED would wait too |
| **Refuse the whole tree for the era** (`cache/src/quarantine.rs`) | It uses the door of dropped trees, which every operation passes at every shard. It begins before anyone opens and ends only with a replay or a drop, so no one owes anything |

An ordinary recovery never gets there. If the page comes back, its reader gives up its incarnation, and the next replay is eager.

**Still open.** If the tree lacks writes, all logs are kept until it is dropped, so commits stop in the end. To trim them, those writes or the quarantine itself would have to be stored, which takes a new format.
A lost page of a reserved tree keeps the cluster closed, and so does one that two stores have lost while the third is away.

## What it costs

Lazy replay is off too, until its repair has been attacked. The release build of 0.6 ran with both switches on and off in turn, as three nodes of one thread on four cores of a crowded machine.
A node updated a million rows with two indexes, and was killed 0.3 s after its commit.

| The wait of a client of another table | Three runs |
|---|---|
| Both on | 0.35, 0.28 and 0.23 s |
| Both off | 0.71, 0.88 and 1.04 s |

The larger costs were not measured again. Earlier, an eager replay stalled everyone [for 2.5 s](lazy-replay.md) with history beyond the caches, and every node dropped its outlines.
A death in a load on slow links closed the cluster [for 5 to 20 s](loads-on-slow-links.md) without late installs, and for 3 to 5 s with them.

## Why the simulator missed them

- **No heir ever took a pending write.** The mark `heir_takes_pending_writes` was not reached in 200 seeds, and no test asked for it. It takes an insert into a retired range in the moment before the heir is written. The ambush `RefillEmptiedRange` now does that.
- **Its drains took milliseconds,** since its trees have few leaves. The loss needs one that outlasts a prune. Many seeds now delay theirs. At first those with the trial of evictions in a row did too, and one failed its rule `replay`, which times the drain. They have no delay now, and the rule is as it was.
- **Its rule for trims asked the leaf.** A write counted as stored if the stored leaf declined it, which is the very inference that was wrong. The rule `repeat` asks the logs.
- **Installs were put off only beyond 8,192 for a tree,** which its transactions seldom have. So late ones were few, and stood in the same queues as whatever might have passed them. Its large transactions met no ANALYZE.

The model of lazy replay has no pruning of deletions, and so could not show the first.
