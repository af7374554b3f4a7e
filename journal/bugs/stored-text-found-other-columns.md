# After DDL on a table, a policy, function body or view meant something else

Area: names. Kind: loss. Outcome: fixed.

Shown by `names/stored_text_finds_other_columns.py`, `names/stored_sql_changes_meaning.py`,
`names/policy_text_rebinds.py`, `names/added_column_changes_a_policy.py`. After ADD, RENAME or DROP COLUMN, a procedure
deleted every row, and a policy showed every tenant's.

**Cause.** Definitions are kept as text and bound again by name. Each kind had its own partial defence, and bodies of
functions had none.

**Fix.** `ddl/src/follow.rs` runs after every step of DDL. It binds each text that rests on what changed, before and
after, and compares what every name resolves to. A text that differs is respelled until it agrees, or the step is
refused with 0A000. A column that any text reads can't be dropped without CASCADE or change its type. The stored form is
the same.

**Test.** `following.sql` in the differential scripts, which differed from PostgreSQL there on the older build. And
`cluster/differential.rs::definitions_keep_their_meaning_under_generated_ddl`, which plays random DDL under every kind
of definition.

Storing bound trees, as PostgreSQL does, would have needed a new stored form, a printer for it, and a conversion of old
catalogs. Here the comparison is the guarantee, so the respelling need not be complete. DDL on a table now binds its
dependents twice. A policy or body that an older build had already let drift stays as it is: what it once meant was not
recorded.
