# One named window became two

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of the fix for [volatile calls](two-volatile-calls-become-one.md): `answers/one_named_window_becomes_two.py`.
Two calls over a window that was ordered by a sampled sum saw different orders, and ranks were not those of the sums shown.

**Cause.** A named window was bound anew for each call, and each binding made its own volatile aggregates and subqueries. That fix made it so for a volatile FILTER too.

**Fix.** `window_key` binds such a key once. `take_repeated_aggregates` gives a key the aggregates of an output column, or of an earlier key, that is spelled like it.
A query with a volatile key keeps its literals, since two equal ones would be lifted into different parameters.
A volatile subquery that is written out twice, as a key and as a column, still runs twice, where PostgreSQL runs it once.

**Test.** `scenarios/alone/computed-once.txt`, which PostgreSQL passes too.

**Cost.** A little work in binding a grouped query with windows. Queries with a volatile key share no plan if their literals differ.
