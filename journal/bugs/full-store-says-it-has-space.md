# A store with no free byte said that it had space, while commits got 53100

Area: stores. Kind: promise. Outcome: fixed.

The drill `status-and-alerts` showed it, just after nodes had begun to refuse a commit that is larger than the stores' room. The status said that all was well, and no alert would have fired.

**Cause.** A store called itself full only once a write had drawn on its reserve. Now no such write came.

**Fix.** A store is also short of space when its disk has no room for the smallest batch.

**Test.** That drill, which failed once before the fix and passed once after it. It needs root, and CI does not run it. In the failed run the first large INSERT
also stalled for 10 s and cost its node its incarnation. That can still happen to a commit that is on its way when the disks fill.
