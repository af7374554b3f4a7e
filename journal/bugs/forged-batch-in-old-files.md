# In files of the last release, a client's bytes can still pass for a batch

Area: stores. Kind: loss. Outcome: left.

What is left of `stores/forged_batch.py`. Files of format 3 have no mark, and must stay readable.

What a search finds in them beyond a gap is no longer replayed, but it can't be told from damage, so the store waits as if it were. A forged batch that lies
exactly at a segment's end can't be told from a real one at all. The value must have been stored under the last release, and only the first boot is exposed, since that records the lengths.

Tests: `format_3.rs` in the store's tests, of which the last is expected to fail.
