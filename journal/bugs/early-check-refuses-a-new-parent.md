# A foreign key's early check failed though the parent was there

Area: fast-paths. Kind: wrong. Outcome: fixed.

A test of [an earlier fix](early-check-forgets-its-wait.md) found it, `early_check_fails_though_the_parent_is_there.py`: of statements that
create their own missing parent, 230 of 1,500 got 23503 when three sessions created the same one.

**Cause.** That fix took a failure which was gone at a second try for a replaced parent. Another's insert makes it go too.

**Fix.** The check itself tells the two apart (`find_violation`). A failure is final only if the lock has found another row under the parent's key.
It looks for that in the whole batch that it has waited for, so a missing parent no longer hides a replaced one.

**Test.** `needless_refusals.rs` in the cluster tests. **Cost.** None: the second try is gone.
