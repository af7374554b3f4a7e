# A restored or promoted cluster gave the ids of lost transactions again

Area: backups. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `copies/promoted_standby_calls_a_lost_payment_committed.py`. `pg_xact_status` said `committed` of a payment that was lost.

**Cause.** The ids went on from the last that the archive knew.

**Fix.** The turn after which a copy takes writes skips ahead, and the skipped ids count as rolled back. The skip goes by the clock, so that two copies of one backup
differ too. It is kept in the floor's row, since as a run it would have pushed all earlier outcomes out of the 100 million that are kept.

**Test.** `heirs::it_gives_no_id_of_a_transaction_that_it_lacks`.

**Cost.** Such a cluster's ids have 16 digits.
