# A load that was under way was in neither a new slot's snapshot nor its stream

Area: moving. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa` (`feed/load_in_flight_misses_a_new_slot.py`). A publication and a slot were made during a COPY, and 700,000 rows were missed.

**Cause.** Before a load fills private trees it asks whether its table is followed. That read the feed's state afresh, but the publications from the thread's last catalog.

**Fix.** It reads the present catalog, after the state. With that alone the rows came in the stream, but 700,000 are more than one SQL call may return.
So a new slot also waits for a load that has begun, as PostgreSQL's does.

**Siblings.** With a slot there already, the table could be published while the load waited to close it, or while it filled its trees. The load now asks again once it has the table.
It also enters a table lock, which a statement closes that makes or widens a publication.

**Tests.** `a_load_that_began_before_its_publication_is_sent` and `a_publication_waits_for_a_load_that_the_feed_could_not_show` in `cluster/feed/losses.rs`.

**Cost.** A new slot waits for loads. Such statements wait for those loads, and for each other's transactions.
