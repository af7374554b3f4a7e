# A big COPY kept readers out of its foreign keys' parent tables

Area: snapshots. Kind: promise. Outcome: fixed.

Listed without a script, and reproduced. In place of a lock on each parent row, it closed the parent's table lock, as DDL does. It now
closes only the lock of that table's writers. They still wait, where in PostgreSQL they would not, and `docs/compatibility.md` now says so.

Test: `cluster/snapshots.rs::a_big_copy_lets_readers_of_its_parents_go_on`.
