# Held cursors, prepared statements and settings took a node far past its memory

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/short_statements_exhaust_memory.py`. The guard stopped only long transactions, which frees nothing
that a connection keeps between them.

When the process nears its limit, the guard now declares a shortage. A connection that then keeps more than its share
gets 53200 for any statement that adds to it (`session/src/memory.rs`). That covers portals, savepoints, locks,
temporary objects and open transactions too, and the threads drop their cached plans. A pool with exact accounts was
the first idea, but estimates that are wrong by a factor would then refuse too early or too late. With no shortage the
cost is one load for each statement.

Test: `cluster/shortages.rs::a_connection_that_keeps_too_much_is_refused_more`. It failed against `01ec486`.
