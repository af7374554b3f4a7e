# A percentile of a volatile row lost its collation

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of the fix for [volatile keys](volatile-key-computed-twice.md): `answers/percentile_of_a_volatile_row_loses_its_collation.py`.
`percentile_disc` and `mode` sorted by bytes, if a row had a volatile field and an ICU collation.

**Cause.** `sorted_value` did not know the sort key of a row, so the argument replaced the whole key, and not only the value in it.

**Fix.** It knows both forms of key. So such a row is also computed once.

**Test.** `scenarios/alone/computed-once.txt`, which PostgreSQL passes too.

**Cost.** None.
