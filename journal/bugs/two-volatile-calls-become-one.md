# Two volatile calls became one

Area: statements. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `two_volatile_calls_become_one.py`.
`SELECT issue(), issue()` of a function that returns a set issued one card, and showed it twice. Window calls were merged likewise, and so were aggregates with a volatile FILTER or ORDER BY.

**Cause.** Equal calls were shared everywhere, so that ORDER BY could find its column.

**Fix.** Volatile ones are shared only while a key of ORDER BY or DISTINCT ON is bound. There, a call that is only part of the key is still shared, which PostgreSQL would make again.

**Test.** `scenarios/alone/computed-once.txt`, which PostgreSQL passes too.

**Cost.** None.
