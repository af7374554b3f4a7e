# The feed skipped a prepared increment whose table was published later

Area: feed. Kind: loss. Outcome: fixed.

A tester found it in [an earlier fix](feed-skips-a-writer-that-waited.md). A deferred increment was prepared, its table was published, and another increment of the row was sent. COMMIT PREPARED then changed the row unseen.
A change of a filter or of the published operations did the same.

**Cause.** The publications were compared at PREPARE, but the reservation shares its row until the decision, which can't be refused.

**Fix.** COMMIT PREPARED describes its shared increments again, for the publications of then and of now (`catalog/src/feed/prepared.rs`). It commits on the premise that the definitions stand, and else tries again by itself.
An increment that had no event comes first in its transaction.

A prepared increment could have had its row to itself, but two that overlap already would then block each other. DDL on publications could have waited for it, which PostgreSQL's does not.

**Test.** `feed::waiters::a_prepared_increment_is_sent_by_the_publications_that_came_after_it`. No test reaches the second try, which closes a window of one round trip.

**Cost.** Only for shared increments in a database with a slot: a pass over the tables' definitions and the transaction's events. No stored form changes.
