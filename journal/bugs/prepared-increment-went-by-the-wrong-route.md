# A prepared increment was dropped from the feed, or sent without its key

Area: feed. Kind: loss. Outcome: fixed.

A tester found both in [an earlier fix](feed-skipped-a-prepared-increment.md). If a publication's filter or operations were narrowed before COMMIT PREPARED, the increment was never sent.
If its table was published without a usable replica identity, it was sent all the same, and stopped a PostgreSQL subscriber.

**Cause.** A publication's present route replaced the recorded one, and got no check of the replica identity.

**Fix.** Both routes are kept, with the columns of both, and a reader takes the rows of either. A present route that would refuse an UPDATE sends none. No later update can pass it either, so no subscriber is left with a stale row.

**Tests.** `feed::waiters::a_prepared_increment_is_sent_by_the_publications_that_came_after_it` and `a_prepared_increment_is_not_sent_without_its_key`.

**Cost.** A second route in such an event's description. No stored form changes.
