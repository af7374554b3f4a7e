# `check` failed on sound clusters

Area: stores. Kind: promise. Outcome: fixed.

`stores/check_fails_in_a_handover.py` and `stores/check_obeys_the_databases_timeout.py` and `stores/check_reports_a_dropped_table.py` and `stores/check_fails_on_a_sound_cluster.py`, from the review of `69d893fa`. It exited with 1 beside a handover, a DROP, a node that failed, a `transaction_timeout`, or an indexed function that relies on the search path.

**Cause.** Every error was a finding. Its sessions had the database's limits, and an empty search path.

**Fix.** A store that abstains is asked again for 2 s, and a query three times more. A table that is gone is passed over. The sessions lift the limits, and a table is compared under the database's search path, by a call that names its schema.

Test: two in cluster `checks`, and `a_store_that_abstains_for_a_moment_is_asked_again`. Cost: a table that really can't be checked is tried four times.
