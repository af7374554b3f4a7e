# A writing WITH query beside a function failed an UPDATE

Area: statements. Kind: promise. Outcome: fixed.

Found by a test of the write path: `writing_cte_and_a_function_fail_an_update.py`. The statement got 27000 for a row that its own WITH query had written.

**Cause.** If a statement called any function, `is_as_locked` blamed it for every write.

**Fix.** It asks `is_overtaken` who wrote the row, as the locking of rows does.

**Cost.** Such a statement looks once more at each lock that it holds.

**Test.** `pgwire/tests/scenarios/alone/written-twice-or-named-twice.txt`.
