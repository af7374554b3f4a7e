# Four small faults that drivers and loads met

Area: statements. Kind: promise. Outcome: fixed.

Testers found them.

| What showed | Cause | Now | Test |
|---|---|---|---|
| 42703 for columns of `pg_settings` and `pg_prepared_statements` | They were left out | They are there, in PostgreSQL's order. `category` and `extra_desc` are null | The end of `system-views.sql` |
| node-postgres raised 08P01 after `end()` during `connect()` | Its goodbye was taken for a bad length | It counts as a hangup | `a_client_that_says_goodbye_before_its_login_hears_nothing` |
| A write to a published table outlasted its timeout | The search for partitions without an identity heeded no interrupt | It does | `the_search_for_partitions_without_an_identity_heeds_a_timeout` |
| ON CONFLICT DO NOTHING took a round trip for each row if they repeated keys | A batch ended at its first repeat | It goes on if the repeated key is the first arbiter, which it holds | `a_load_that_drops_its_own_duplicates_takes_its_keys_in_batches` |

**Cost.** None.
