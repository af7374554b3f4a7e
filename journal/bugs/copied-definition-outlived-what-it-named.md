# A copied definition outlived what it named

Area: schema-changes. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`schema-changes/like_copies_what_is_renamed_or_dropped.py`, `schema-changes/new_partition_keeps_what_is_dropped.py`, `schema-changes/twin_index_outlives_its_function.py`). A new table refused inserts, a default meant another label, and dumps did not restore.

**Cause.** LIKE, partitions, inheritance and REINDEX CONCURRENTLY copied texts and types without entering their locks. A DROP listed the dependents once, before it waited.

**Fix.** All of them get their model from `Ddl::model`, which enters everything that it names. A DROP lists again if the catalog has changed; it had also dropped a default that was replaced during its wait.

**Test.** The scenario `unlike/copied-definitions.txt`. The twin index has only its script.

**Cost.** Making a partition waits for an open change of a type or function that its parent names, and holds one up.
