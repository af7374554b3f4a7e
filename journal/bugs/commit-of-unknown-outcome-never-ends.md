# A commit whose client was told "unknown" never came to its end

Area: hangs. Kind: stop. Outcome: fixed.

Newly found, by `simulator --seed 172 --stack ideal --sql`. It came in with `Request::LetGo`, and no release had it. A table that the commit
had altered stayed closed, and the watermark stood still, so that no log was trimmed.

**Cause.** `LetGo` took every answer with a later ticket than its own first for one to its releases. A commit that was still on its way to the
log took its installs' tickets afterwards, and never heard their answers.

**Fix.** `LetGo` knows the range of its tickets.

**Test.** `a_commit_that_outlasts_its_client_comes_to_its_end` in the node's `scenarios/table_locks.rs`, which fails without the fix.
