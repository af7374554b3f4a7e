# `information_schema` left out a table with grants on columns, and showed others' routines in full

Area: privileges. Kind: wrong. Outcome: fixed.

Newly found.

**Cause.** Only the privileges on the whole object were asked.

**Fix.** A grant on a column shows the table and that column. `routine_definition` is null but for the owner.

**Test.** `rights-not-needed.sql` in the differential scripts.
