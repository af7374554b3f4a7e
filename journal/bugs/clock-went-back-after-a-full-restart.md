# After all nodes had restarted, a row's next holder read an earlier time than its last

Area: fast-paths. Kind: wrong. Outcome: fixed.

It was left over from [the order of times between nodes](clock-goes-back-under-a-lock.md), and needed a restart that took less time than the clocks differed by.

**Cause.** The latest time was only in the nodes' memories.

**Fix.** For five seconds after `clock_timestamp()` was last read, each log entry starts with the latest time, and a recovery hears what it reads.
That has the form of a record without writes, so older readers pass over it. For as long, a log keeps its last entry, and a former member's log is not retired.
After five seconds every clock that counts as right has passed that time.

| Not chosen | |
|---|---|
| No time for five seconds after each cold start | Every restart would pay for a rare case. |
| A bound in a row, or in the control plane | The first commit after a quiet time would wait for it, and times would jump ahead after a restart. |

**Test.** `no_time_goes_back_when_all_nodes_are_killed` and the next in `clock_order.rs`, and `wal::tests`.

**Cost.** Eleven bytes in each entry, and nothing while no one calls `clock_timestamp()`.

**Not covered.** A time that a holder read without committing any change is in no log.
