# At a crowded row, one timeout covered several statements

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester found it in an unreleased build. Two waits of 2 s failed under a `statement_timeout` of 3 s, and the error came for the batch's first statement.

**Cause.** Under a long timeout a batch goes on assuming, since it is sent back from a long wait. But no one is sent back from a crowd.

**Fix.** It is, after an eighth of the timeout. **Cost.** Those second runs take their rows one at a time.

**Test.** `ranked_draws::a_wait_in_a_crowd_times_out_at_its_own_statement`.
