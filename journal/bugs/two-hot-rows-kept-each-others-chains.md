# Two hot rows kept each other's chains going

Area: stalls. Kind: promise. Outcome: fixed.

A tester found it. `two_hot_rows_and_an_id_collapse.py` shows it.

**Cause.** Until their habit was trusted, transfers followed a chain on each row. One that a row had sent to its chain counted as a reader on the other row, which then sent the next. Both rows forgot by counting transfers.

**Fix.** Transfers rank from the first one on. One that could rank says so on all its rows. A row forgets its readers after six rounds, and a shard that row after 32 round trips ([the design](../courses.md)).

**Test.** The scenario `a_row_that_many_read_sends_sharers_to_its_chain_and_soon_forgets_however_few_those_are`.
