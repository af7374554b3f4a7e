# Partitions by ranges of jsonb ignored the database's ICU collation

Area: statements. Kind: wrong. Outcome: refused.

Newly found. Bounds are compared by their bytes, so `["Z"]` went to the partition below `["c"]`. Such a table is now refused with
0A000, as one by ranges of text already was. One that exists goes on as before, and queries of the whole table found all its rows.

Test: `crates/sql/pgwire/tests/protocol/sessions.rs::jsonb_is_ordered_by_the_databases_collation`.
