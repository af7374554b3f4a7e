# A recovery waited for ever for a page that all stores had lost

Area: stalls. Kind: promise. Outcome: fixed.

If a dead node's page was damaged on all three stores, and had just been written or was locked by a survivor, no table was served until all nodes had been restarted.

**Cause.** The newest writes were installed, and all locks taken again, before anyone opened.

**Fix.** Only the page's own table waits for those writes ([why](../loads-on-slow-links.md)). A lock is no longer awaited once its transaction has failed for the wait.

**Test.** `a_write_to_a_page_that_all_stores_have_lost_stops_no_other_table`, and `a_lock_on_a_page_that_cannot_be_read_does_not_keep_the_cluster_closed`.

**Not covered.** No log is trimmed until the table is dropped or truncated. [A quarantine](../no-late-installs.md) has since taken the place of that wait, and covers [a prepared transaction's lock](prepared-lock-on-a-lost-page.md) too.
