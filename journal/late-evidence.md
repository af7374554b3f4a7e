# Waiting for every witness, and heeding a late one

**The problem.** [Two bad disks passed](bugs/witnesses-come-too-late.md) though two whole stores knew better, because those started last. Any one witness may be the only one that knows, so no quorum of them is enough.

| Option | What decided |
|---|---|
| Witnesses that are no peers | Of six stores in three zones, only one is no peer, and it shares the zone |
| Wait for all | A cold start with a zone down would need an operator |
| Wait only if some disk has doubts | Two disks that were both put back have none |
| Only take copies back when the count comes | Clients would be answered from the old state meanwhile |
| **Wait for all that are not written off, and take copies back too** | In a cold start a store that is not written off is awaited by its peers anyway. One that is written off was away before those who say so |

**A wrong guess.** A late count was first known by having the run of the disk's own count. But a snapshot from before a restart makes the lost run and the new one the same number. So a run's low 20 bits are drawn now.

**Each case of the limit of promise 6.**

| Case | Now |
|---|---|
| Four or five stores | Noticed, since all others are witnesses (`late_evidence`) |
| A store's count comes after the boot | The boot waits for it |
| A node's count comes after the boot | Both stores stop when it comes, whether the second disk was wiped or put back. What clients read until then can't be taken back |
| The same, and the two stores restart first | Noticed, since [each such start is saved](saved-trials.md) |
| The same, and the old disk is a former holder's | Noticed, since the successor keeps that start (see below) |
| Three stores, the third away, and no node left | No fix is possible. The disks are bit for bit those of an earlier power cut and one lost disk, from which the cluster must start |
| A step back of under 100 ms | The same: no survivor has anything that differs. Only a third sync in every commit would leave a trace |

## A store that has handed over its seats

Who had booted with whom was kept only by those two. So a late count stopped no one if the old disk was a former holder's, and only the other bad disk's store if it had become one since.

| Option | What decided |
|---|---|
| The former holder tells its successors | It is usually being removed, and is gone when the count comes |
| The successor takes any higher count of its source for proof | The source may have restarted and counted on. One wiped disk would then need an operator |
| The source skips 4,096 run numbers, so that later runs are told from forgotten ones | A source that is wiped later forgets to skip |
| **The successor keeps the source's start, and the run that it sees go on from there** | A higher count of the same run is proof by itself, and so is a run beside the one that went on |

The booting peer keeps that start too, or it and the third store would serve on without the successor.

**What no one can tell.** A count from a *later* run than the old disk's last proves nothing to others until they have seen which run really went on.
So if the source restarted between the copy of its disk and the lost writes, and then never counts again, only its own process can tell, while it runs.
