# During its first copy, a standby showed some tables and not others

Area: backups. Kind: wrong. Outcome: fixed.

Found by reading. A restore did the same.

**Cause.** Definitions of over 64 MiB in all are written in several commits (`write_catalog`), and no one keeps clients out meanwhile.

**Fix.** All but the last of those commits write a *curtain*, a row among the shared objects, and the last deletes it. A node that meets it while loading the catalog
shows only what is built in. That costs no extra read, and no client has to be refused.

Test: `archives::definitions_that_are_larger_together_than_a_record_are_restored_and_appear_at_once`, which saw 5 of 10 tables without the fix.
