# With a slot, each increment of a commit took 4 kB of a node's memory

Area: moving. Kind: stop. Outcome: fixed.

Left by [recorded events](../recorded-events.md). One commit of 200,000 increments of wide rows took a node from 125 to 1,447 MiB.

**Cause.** The capture's own commits never waited for room, and stayed in the logs until the whole commit was in the stream.

**Fix.** They are [shelved](../shelved-logs.md) once they are in the stored pages, and wait for that if a log has 96 MiB of them.

**Test.** `the_log_does_not_keep_the_stream_of_a_commit_of_many_increments_in_memory` in `cluster/feed/bounds.rs`.

**Cost.** Such a commit is captured at the pace of checkpoints, and the next step reads its stream back from the stores.
