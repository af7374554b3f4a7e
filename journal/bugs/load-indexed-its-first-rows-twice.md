# A load indexed its first rows twice

Area: large-transactions. Kind: promise. Outcome: fixed.

A COPY or REFRESH of a little over a megabyte, into a table with indexes, failed with 23505 for a key that only one row had. No release has it.

A private load now leaves its indexes to the end. But it had already made the entries of the rows that it took before it went private, and still wrote those.
A larger load hid that: its workers were refused, and the leader built the indexes again in new trees, on one thread.

**Fix.** Those entries are dropped when the load goes private. **Test.** The view `few` in `parallel_writes.sql`.
