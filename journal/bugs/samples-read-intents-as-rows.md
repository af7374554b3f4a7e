# The planner's samples read a large transaction's intents as rows

Area: large-transactions. Kind: promise. Outcome: fixed.

A test of `pg_stats` showed 56% NULLs in a column with none, after one large INSERT. A sample has the newest stored rows, and an intent is stored as one.
It did not decode, and counted as NULL in every column. Answers were right, but plans were made for a table of NULLs for up to five minutes.

A sample now takes the committed row behind an intent, or none. It is replaced as soon as a later one shows more rows.

Test: `rare_and_common_values_each_get_their_plan`, which failed so before the fix. The fix costs a look at each sampled row's first byte.
