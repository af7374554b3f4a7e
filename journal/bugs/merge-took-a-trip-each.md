# A MERGE that had waited held its locks for over a minute

Area: SQL. Kind: stop. Outcome: fixed.

For each row that had changed during its wait, it asked by itself whether that row had left its key. A DELETE did the like for the unique keys of such rows.
On an overloaded thread each of those trips also waited for a turn among the long statements.

Both now [ask for many rows at once](../locks-in-turn.md#what-the-campaign-found-next), and long statements keep a share of long rounds.

Tests: `locks_in_turn::large_writes_take_few_round_trips_after_a_wait_and_in_little_memory`, and admission's `long_statements_keep_a_share_of_long_rounds`.
