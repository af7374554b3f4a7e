# A function's SET clause undid every SET LOCAL made inside it

Area: names. Kind: wrong. Outcome: fixed.

Shown by `names/set_local_lost_in_function.py`. The audit trail named no user, or the last one.

**Cause.** The whole layer of local settings was put back.

**Fix.** Only the settings that the clauses name are put back, and not if the function has set them for the session.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
