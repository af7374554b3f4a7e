# FOR KEY SHARE passed an update of a deferrable UNIQUE column

Area: locks. Kind: wrong. Outcome: fixed.

A tester found that it did not wait, as it does in PostgreSQL.

**Cause.** Only a unique index made an update a change of key, and a deferrable constraint's index is not unique.

**Fix.** Such an index counts too.

**Test.** `a_key_share_waits_for_an_update_of_a_deferrable_key`. **Cost.** Such an update takes the stronger lock.
