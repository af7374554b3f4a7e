# An import fired ALWAYS and REPLICA triggers a second time

Area: moving. Kind: wrong. Outcome: fixed.

Shown by `moving/import_fires_always_triggers_again.py`.

**Cause.** Those fire under `session_replication_role = replica`.

**Fix.** Triggers are created as ordinary ones, and the dump's ALTER TABLE ... TRIGGER statements wait for the cutover.

**Test.** In `cluster/importing.rs`: `triggers_that_fire_on_replicas_wait_for_the_cutover`.
