# A COPY that committed by itself left its id and its notifications behind

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/copy_bypasses_the_commit.py`.

**Cause.** Whether a COPY may pass by the session's commit was decided from a list of obstacles, before its last row had been read. The list
lacked the transaction's id, notifications, and whatever else a user's function may do.

**Fix.** It may do so only if it calls no user's function and, after its last row, the session has nothing that awaits a commit
(`Host::awaits_no_commit`). Any other COPY makes ordinary writes, and `Session::commit` commits them.

**Test.** `a_copy_commits_with_all_that_its_defaults_have_done` in `cluster/shortcuts.rs`, which failed before.

**Cost.** A COPY into a table whose defaults or checks call a user's function locks its keys first.
