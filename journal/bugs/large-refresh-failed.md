# REFRESH MATERIALIZED VIEW failed once the view had a megabyte of rows

Area: statements. Kind: stop. Outcome: fixed.

It failed with 55006, "being used by active queries in this session". A load that outgrows a megabyte closes its table, and the REFRESH had marked the view as in use, to keep
the view's own query from reading it. No test refreshed a large view. It showed when loads were made to go private from their first row.

**Fix.** A view that the transaction has to itself is not closed again.

Test: `parallel_writes.sql`.
