# The waits for several rows added up to one lock timeout

Area: fast-paths. Kind: promise. Outcome: fixed.

Newly found. An UPDATE that waited two seconds for each of two rows failed with 55P03 under a `lock_timeout` of three. In PostgreSQL each lock has the whole time.

**Cause.** The timer ran for a request, and one request locks many rows.

**Fix.** When the timer fires, the engine says since when the request has waited for its present row (`Engine::lock_wait`), and the timer goes by that.

**Test.** `each_row_has_the_whole_lock_timeout` in `cluster/shortcuts.rs`.
