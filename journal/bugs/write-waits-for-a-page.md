# A write waited without end for a page that could not be read

Area: stores. Kind: stop. Outcome: fixed.

`stores/write_waits_for_a_page.py` and `stores/write_waits_for_a_page_without_end.py` showed it.

Every request for locks was taken to be waiting for a lock, and one that was told to stop waited for the page's owner to confirm that.

A request that has heard nothing for 3 s now sends a read after its lock, which waits for no one. If that gets no answer either, the page is the cause, and it fails after 30 s. One that can't be stopped within 2 s ends its
transaction (`transactions/overdue.rs`). The validation of a SERIALIZABLE commit, SKIP LOCKED and unlocking had the same gaps. After the first fix the wait was 60 s, since the statement was run again as if it had guessed wrongly.

Test: `unreadable_pages.rs` in the node's scenarios. A long wait for a lock costs one read every 3 s.

With the fix taken out again, a test named here was seen to fail.
