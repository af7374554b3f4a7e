# A part of a sort key shared a volatile aggregate with the select list

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of the fixes for functions with effects: `answers/order_by_shares_a_volatile_aggregate.py`. `ORDER BY sum(nextval('s')) + 1` drew no values of its own. Window functions did the same.

**Cause.** Each call in a key was shared as it was bound, before anyone knew whether the whole key repeats a column.

**Fix.** A key gets calls of its own. If it then turns out to be spelled like a column, it is that column, and they are dropped (`bind/repeats.rs`).
A volatile set is still shared by any part of a key, as in PostgreSQL.

**Cost.** None.

**Test.** The scenario `repeated-keys.txt`.
