# A follower passed its predecessor on its second hot row

Area: stalls. Kind: promise. Outcome: left.

A review found it. Transfers that followed chains on two rows, beside a few readers, did 16 to 31 a second at round trips of 10 ms.

**Cause.** A request names the predecessors that it must not pass. It listed them as it began, so one request for both rows named no one on the second.

**Fix.** Each row's lock names them when it is asked for. That is only part of the cure: see [what is left](../courses.md#what-is-left).

**Test.** `tests/known-issues/cliffs/two_hot_rows_beside_readers_collapse.py` shows the rest.
