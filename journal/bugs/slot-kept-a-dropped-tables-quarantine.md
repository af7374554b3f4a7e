# A slot kept a dropped table's quarantine, and commits stopped

Area: recovery. Kind: stop. Outcome: fixed.

Found by a tester: with a page lost on all stores, a death and a slot, DROP TABLE succeeded. But the slot gave nothing more, and after 64 MiB of log that node's commits got 57P03.

**Cause.** Three waited for each other. The capture waited for an increment's row in the quarantined tree. The tree was kept until the feed had passed the DROP. The quarantine, which keeps
the logs, lasted until the tree was freed.

**Fix.** The capture still waits for a table that has a name, since its page may come back. If the quarantined tree is listed as garbage, its error is a lasting one: the feed is given up, with
that reason, and the scribe collects the garbage at once. Passing over the rows would have left changes out of the feed with no word.

**Test.** `a_slot_does_not_wait_for_the_lost_page_of_a_dropped_table` in the cluster tests' `slow_loads.rs`.

**Cost.** All slots are invalidated in that case.
