# A SERIALIZABLE reader failed if it had asked for its id

Area: fast-paths. Kind: promise. Outcome: fixed.

The test of the core under faults found it, with `serializable_reader_with_an_id_fails.py`: a report that called `txid_current()`, or sent a notification, got 40001 at its commit.

**Cause.** Both add a row to the commit, and any commit with rows had its reads checked.

**Fix.** Whether it is a reader is settled before those rows are added.

**Test.** The end of the scenario `serializable.txt`, which fails on `69d893fa`.

**Cost.** None.
