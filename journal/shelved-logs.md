# Keeping the logs for a reader that is behind

A log's untrimmed entries are in its node's memory, so a backup that was away for one log's worth of commits [lost its place](bugs/short-restart-under-load-broke-the-archive.md).
The first two were weighed on paper.

| Option | |
|---|---|
| Let commits wait for the backup | A restart of the backup would stop the bank for up to 30 s. |
| Let held logs grow in memory | It moves the limit, and takes what `--memory-mib` has promised to others. |
| **Keep them only in the stores** | They are there already. A durable entry never changes, so it can be read without sealing its log. |

A round now has three marks where it had one (`TrimMarks`). Trimming could always lag behind `saved_through`, so a replay meets nothing new.
Bulk records count towards their share until they are archived, so loads still wait for the backup. A shelf is bounded, since a recovery reads a dead node's whole log.

The feed's own commits use the shelf too. The first guess was that shelving them would do. It only took the peak of 200,000 wide increments from 1,447 MiB to between 960 and 1,250,
since the capture outran the checkpoints. So they also wait for the shelf.

## When all holders are evicted

A shard's next incarnation takes up its holds. That proves nothing, since a new node may have served alone in between.

| Option | |
|---|---|
| Trim no log while a former one is not retired | Then one look at the view is proof. But every cluster's trimming would hang on the control plane. |
| Store the holds, as the feed does | Letting one lapse would take a commit, just when the logs or the disks are full. |
| **Remember each log's index** | The backup checks that no log was trimmed past it or retired (`server/src/bookmarks.rs`). The nodes promise nothing new. |

## What remains

**A full stop** still starts a new folder. The indexes would prove as much there, if they were stored and a cold start held the logs. But a copy of the disks would pass that proof too, and write into its original's folder.

**A clone under the original's addresses** can't be told from stores that were moved in a full stop. In both, the files are copied, the old ones are out of sight, and the copy commits and backs up.
If the old files then run again, they are the original in one story and a stale leftover in the other. Only an operator's word can tell, and asking for it would refuse a move that the manual allows.
What such a clone can't do is hide commits that the original has archived: it lacks their note, and is refused. That was tried after a stopped backup, a killed one, and with another key.
A mark that the refused side leaves in the place was weighed too. It lets a stale leftover stop the restores of a cluster that has rightly moved, but [that is the lesser harm](bugs/clone-takes-the-place-unnoticed.md).
