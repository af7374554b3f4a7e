# `tidepool check` compared indexes in the first database only

Area: backups. Kind: promise. Outcome: fixed.

`backups/check_passes_over_other_databases.py` and `backups/check_skips_other_databases.py`. An operator's query always ran in the first database.

It now names its database, and the check goes through all. It had also left out materialized views.

Test: `checks::a_wrong_index_is_found_in_any_database_and_on_a_materialized_view`, seen to fail.
