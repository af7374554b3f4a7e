# Locks on wide rows were given back to callers that relied on them

Area: large-transactions. Kind: wrong. Outcome: fixed.

Newly found, by reading. It came with the fix for wide rows, and `01ec486` does not have it. An open INSERT of ten children whose
foreign key named a unique column of parents of 1 MB each locked only five of them: `FOR UPDATE SKIP LOCKED` returned the others.

**Cause.** `Transaction::lock_all` had begun to give back all but its first 4 MiB of locks. That suits the callers that go on to lock
each row. Two did not: the foreign key's lock on its parents' rows, and the online index build, which must lock entries before
it reads their rows again (read, not shown).

**Fix.** `lock_all` keeps all its locks again. The callers that only save round trips say `lock_ahead`.

**Tests.** `wide_rows::a_foreign_key_locks_all_of_its_parents_however_wide`, whose statements were seen to give the wrong rows without
the fix, and `only_locks_that_are_taken_ahead_are_given_back_for_their_width` in `crates/compute/txn/tests/spilling`.

**Wrong guess.** That `Departure::rule_out` trusted the locks that were given back. It gives no verdict on those.
