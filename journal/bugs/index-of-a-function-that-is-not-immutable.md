# A DELETE left an index entry behind if an IMMUTABLE function had changed its answer

Area: statements. Kind: wrong. Outcome: fixed.

Found beside PostgreSQL (`index_of_a_function_that_is_not_immutable.py`). DELETE and UPDATE found a row's old entries by computing the
index's expressions again. If a function says IMMUTABLE but depends on the time zone, or was replaced, they computed another key. The
row's entry stayed: a scan of the index alone still returned the row, and its key got 23505. The siblings: predicates, inverted indexes,
exclusion constraints, an index on a whole row after ADD COLUMN, and a DELETE that failed because the function now raises an error.

An index that calls a user's function or reads a whole row now has a *reverse tree*, which lists each row's entries. A DELETE, and an
UPDATE that changes none of the index's columns, call no function. Other indexes have no such tree.

Two other ways were rejected. To check each entry against its row while reading leaks the entries, and makes a unique index's
verdict depend on the inserter's time zone. To keep the keys in the row would make CREATE INDEX rewrite the table.

An older release's index gets its reverse tree when the first client connects to its database. The tree is made from the entries, and those
of deleted rows go. A REINDEX would have been less code, but it would compute every key under the upgrading session's settings, and so break an index whose
users all share one time zone. Until then, as on a standby, no query reads such an index.

Cost, for such indexes only: one more row for each indexed row, and one more lock when its entries change. CONCURRENTLY writes in row order, not sorted.

Tests: `together/changing-functions.txt`, against PostgreSQL, and `its_indexes_on_functions_lose_the_entries_that_it_left_behind`.
