# A volatile key was computed twice

Area: statements. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `volatile_sort_key_is_computed_twice.py`.
`percentile_cont(0.99) WITHIN GROUP (ORDER BY random())` gave any value, a window over three random partitions had 1,300, and `(charge(5), 1) < (9, 0)` charged twice.

**Cause.** The binder copied the expression to the sort and to its use, and to each test of a comparison of rows.

**Fix.** `bind/once.rs` computes it beneath the aggregate, behind its FILTER, or beneath the windows. Frames and an equal output column read that value. A comparison keeps each volatile pair in a `Let`.

**Test.** `scenarios/alone/computed-once.txt`, which PostgreSQL passes too.

**Cost.** One projection, only where a key is volatile.
