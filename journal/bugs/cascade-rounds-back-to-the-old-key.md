# ON UPDATE CASCADE left an orphan if the new key was rounded back to the old one

Area: statements. Kind: wrong. Outcome: fixed.

A parent's key went from 1 to 1.4, and its child's column was `numeric(5, 0)`. The child kept 1, which no longer
existed. So it was with `'ab '` in a `varchar(2)`.

**Cause.** A child whose key has not changed is not checked.

**Fix.** If an action leaves any child as it was, the old key is checked for orphans (23503).

**Test.** The end of `crates/sql/pgwire/tests/scenarios/alone/constraints-after-ddl.txt`.
