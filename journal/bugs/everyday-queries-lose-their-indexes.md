# A ledger's everyday queries read whole tables

Area: statements. Kind: promise. Outcome: fixed.

Ten scripts gave right answers, hundreds of times as slowly as their twins: `reconciliation_probes_every_partition`, `join_with_unnest_scans_the_table`,
`rare_value_with_limit_walks_the_table`, `parameters_do_not_shape_the_plan`, `date_column_against_a_timestamp_scans`, `filter_stops_at_a_window`,
`first_page_reads_every_row`, `busy_account_spoils_joins_for_all`, `partial_index_needs_the_same_words` and `sql_function_is_not_inlined`.
A foreign key's check also passed over an index with `WHERE column IS NOT NULL`.

The causes, fixes and costs are in [plans for values](../plans-for-values.md) and [conditions and limits](../limits-and-conditions-pushed-down.md).

Tests: `reads.rs` of the query crate counts requests, the cluster test `plans` counts round trips, and the differential script `plans.sql` checks the answers.
