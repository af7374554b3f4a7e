# An UPDATE of thousands of unique keys held its locks for over a minute

Area: SQL. Kind: stop. Outcome: fixed.

Each row took three round trips for its old key, its new key and its own stronger lock. On a busy cluster that came to over 65 s for 7,000 rows, and other writers queued behind it.

The keys of many rows are now [locked together](../locks-in-turn.md#mended-and-on), also if the rows have changed while the statement waited.

Tests: `locks_in_turn::changes_of_keys_and_upserts_take_few_round_trips` and `a_change_of_keys_takes_few_round_trips_after_a_wait`.
