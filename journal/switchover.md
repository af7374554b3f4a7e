# Swapping two sites' roles

**The problem.** There was no planned switchover. A promotion made the nodes join again, the old site came back writable, and going back took a new cluster and a full copy. An operator's trial named this as the first reason not to adopt tidepool.

## Options

All but the chosen ones were weighed on paper.

| Question | Chosen | Else |
|---|---|---|
| Where does the new site write? | In the same series. Its epoch moves above the old site's, which the command for spent epochs could already do. Restores and drills need no change. | A new chain with timelines: a second layout, and a reading at the upgrade. |
| What admits one writer? | A claim for each term, and a takeover in the next segment's place. | The segment alone: an old site that has begun another series would never see it. The claim alone: a live site could add a segment that the new one lacks. |
| What ends the writes? | Ending the sessions, and waiting for the commits that they left. After 2 s, all nodes join again instead. | A closed epoch in the sequencer: a test on every commit's path. Always joining again: a recovery inside the pause. |
| When does the old site become a standby? | Before its handover is stored. One turn in its own cluster then decides between that and an undo. | After: an undo could not tell without the place whether the handover was there. |
| How do ids stay apart? | The standby keeps its shards' numbers 256 ahead. The old site's nodes join again after the handover, outside the pause. That also drops its prepared transactions' locks and its sequences' stocks. | At the promotion, as an unpaired standby does: a cold start, which took 20 s at 3 TB. |
| How do slots come along? | Once, after the last commit: the slots and the unconfirmed stream, in one file, and then in one commit. All lasting slots do, so no slot stores a flag. | Archiving the stream all the time: it is many times the size of the log, and the capture would have to wait for the place. That is what a disaster would need. |
| How does a site come back closed? | Nodes start uncleared, in memory, and clear each other. | A lease from the place: the bank would stop whenever the backup is away. |

**Wrong guesses.** That a closing site could carry the standby's mark as it is. A recovery in that time would not give prepared transactions their locks again, while old sessions still wrote. So the mark has a second form.
And that the takeover should come after the cursor was made, with the cursor's start as its end. Against a live first site it would then rarely get the next number.


Under DDL and large transactions, a site that had just stepped down was sometimes over 10 s behind. The first guess was that its two processes both applied, and locked ahead of each other. One now waits as a spare, but the lag stayed.
The nodes' logs showed the cause: they joined again twice, once above their own numbers and once above the other site's, and paused as after repeated evictions. They now pass both at once, and joining on request counts as no failure.

## What it costs

Two sites of two nodes, with assertions on, on four cores of a crowded machine, through an S3 server: writes paused for 1.0, 1.2, 1.5 and 1.2 s, from the last acknowledgment at one site to the first at the other.
No step reads rows or lists the series, so the size of the database has no part in that. It was not measured on a large one.
A paired backup reads its cluster's state thirty times a second, and a paired standby writes one small file for each segment.

## The model

It was written after the code, and found no fault. It fails without each of six safeguards. With three commits, closings and takeovers it has 15,086,374 states, and passed once. The simulator has no second site.

## What a second engineer found

About 85 step-downs under a recorded load of DDL, temporary tables, large transactions and looping procedures, most with a kill of a command, a tool, a node or a whole site. Also racing promotions, three paired sites, old disks, and forced takeovers, whose lists of lost commits were exact.
The protocol held. The faults were all in who and where a site takes itself to be: [a copy of its disks](bugs/copy-stands-for-a-paired-site.md), [a rollout](bugs/rollout-closes-a-paired-site.md),
[a mount point](bugs/step-down-beneath-a-mount-point.md), and a site that ended its pairing between its step-down and the takeover. The model has none of those.

Not tried by that engineer: buckets, keys, spares, full disks, streaming consumers, and prepared transactions under load. Once, old disks were put back under a running tool, and the nodes kept joining again for a minute. The site was closed throughout, and the cause was not traced.

## What is left

- Slots don't outlast a lost site, and a slot that is far behind holds a step-down up.
- A site that was deposed needs a new cluster, even if it has no commit of its own.
- A sequence with few values left can't skip all that the lost site may have drawn.

The paths beside the planned one were mended [later](closing-a-replaced-site.md).
