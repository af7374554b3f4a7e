# A search for a long phrase ran past its timeout

Area: hangs. Kind: stop. Outcome: fixed.

Newly found, by calling every built-in function and operator with the largest and most awkward arguments of its types, under a timeout of 200 ms. Only `tsvector @@ tsquery` took
seconds, with hundreds of prefixes in one phrase. Matching now looks at the interrupt for each word, also for `ts_rank_cd` and `ts_headline`.

`range_agg` takes time as the square of its rows, if they don't overlap, but can be stopped.

Test: `a_search_for_a_long_phrase_can_be_stopped` in `cluster/greedy_clients.rs`.
