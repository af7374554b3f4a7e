# `pg_dump --inserts` stopped at a column named `system_user`

Area: moving. Kind: promise. Outcome: fixed.

**Cause.** Version 15 selects the column without quotes. The word was taken for a name only if the text did not parse otherwise, and here it parsed as the function of later versions, which we lack.

**Fix.** It is always a name, as in PostgreSQL 15.

**Test.** `the_name_system_user_comes_back_from_a_dump`.
