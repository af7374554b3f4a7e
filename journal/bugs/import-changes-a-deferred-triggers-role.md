# After an import from 18, a deferred trigger ran as another role

Area: moving. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `moving/deferred_trigger_changes_its_role.py`.
A check that entries balance saw no rows, and passed anything.

**Cause.** PostgreSQL 18 runs such a trigger as the role that queued it, and tidepool, like 15, as the one that commits. The import did not know that difference.

**Fix.** It stops and names each deferrable trigger that is not SECURITY DEFINER, if the source is 18 or later and has a SECURITY DEFINER function. A client's own SET ROLE before its commit can't be seen in the catalogs.

**Test.** `cluster/import_proofs.rs::a_deferred_trigger_that_would_run_as_another_role_is_refused`.

**Cost.** It also names triggers that no such function queues.
