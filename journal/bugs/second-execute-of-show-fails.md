# A second Execute of SHOW, FETCH or EXECUTE got 55000

Area: clients. Kind: promise. Outcome: fixed.

A test of the protocol saw it; there was no script. PostgreSQL gives no more rows.

**Cause.** Only a statement whose columns are known when it is parsed counted as one with rows.

**Fix.** The portal asks as Describe does.

**Cost.** None.

**Test.** `portals::any_portal_with_rows_may_be_asked_for_more`.
