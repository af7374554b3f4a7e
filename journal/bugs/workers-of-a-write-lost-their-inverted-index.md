# The workers of a write scanned in place of a GIN index

Area: plans. Kind: promise. Outcome: fixed.

A tester's UPDATE with a subquery on a GIN index took a second for 2,000 rows, and over 110 s for 5,000.

**Cause.** From about 2,300 rows on it hires workers. The searches of such an index are not sent with a plan, so each worker read the whole table for each row.

**Fix.** Such a write stays on its own thread, as a query does.

Test: `parallel_writes::a_write_that_searches_an_inverted_index_hires_no_worker_who_would_scan`.
