# A concurrent index on the live partition failed payments with 40P01

Area: statements. Kind: promise. Outcome: fixed.

Shown by `concurrent_index_deadlocks_payments.py`. The build closed the partition and then its parent, and writers entered them the other way round.

A build now closes no lock that they enter: see [the design](../online-ddl.md). Siblings: REINDEX CONCURRENTLY kept everyone out throughout, a snapshot from before
a build got 40001, and a writer that only queued behind waiting DDL could be a deadlock's victim.

Tests: `no_writer_fails_or_misses_an_index`, `together/lock-levels.txt`, and the planted bug `sql_index_build_outwaits_no_one`.
