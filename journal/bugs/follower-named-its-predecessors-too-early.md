# A follower passed its predecessor on its second hot row

Area: stalls. Kind: promise. Outcome: fixed.

A review found it. Transfers that followed chains on two rows, beside a few readers, did 16 to 31 a second at round trips of 10 ms.

**Cause.** A request names the predecessors that it must not pass. It listed them as it began, so one request for both rows named no one on the second. And that row heeded the names only in a crowd of eight.

**Fix.** Each row's lock names them when it is asked for, and two writers are a crowd ([the numbers](../courses.md#what-each-further-change-gains)).

**Test.** The scenario `a_follower_that_asks_for_two_rows_at_once_does_not_pass_its_predecessor_on_the_second`.
