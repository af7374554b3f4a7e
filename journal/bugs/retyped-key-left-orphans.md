# ALTER TYPE of a partitioned table left orphans

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/retyped_key_leaves_orphans.py`. Each table's foreign keys were checked as soon as that
table was rewritten, and the parent, which comes first, has no rows of its own. They are now checked once the
whole family has its new values.

Test: `crates/sql/pgwire/tests/scenarios/alone/constraints-after-ddl.txt`. It was played against `01ec486`,
and failed there.
