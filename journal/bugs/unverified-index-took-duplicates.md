# After an upgrade, a unique index could take a duplicate

Area: statements. Kind: wrong. Outcome: fixed.

A known issue of `d6ca74a0`, in three forms. An index whose rebuild had failed still checked writes by its old entries. One on `quote_literal` of a date followed each writer's DateStyle.
And one whose function relied on a client's DateStyle or search path was rebuilt without it.

**Cause.** An index in doubt was taken to be sound until shown otherwise, and the signs of a setting were few, and asked for only one kind of doubt.

**Fix.** No index in doubt takes a new key: 55000, with the step to take. Before any rebuild, `catalog/src/client_settings.rs` asks whether a time, a role, a setting or the path is in reach of the index's functions.
If so, the upgrade only compares the stored entries with those that it computes. If they agree, the index is sound and stays. If not, no one can tell a stale entry from one that was made under other settings, so the operator runs REINDEX under the right ones.

**Not taken.** Noting at run time whether a setting was read would put fewer indexes in doubt. But literals are read when a body is bound, and parts of a query run on other nodes, so a miss would be silent. The comparison spares most sound indexes anyway.

**Cost.** A sound index that needs its clients' settings stops taking keys until that REINDEX. An earlier fix avoided this, and let duplicates in. An index that `d6ca74a0` has already rebuilt bears no mark.

**Tests.** In `last_release`: `its_unique_indexes_that_follow_settings_take_no_keys_until_the_operator_has_chosen_those`, and two older ones that now expect 55000 before REINDEX and 23505 after it.
