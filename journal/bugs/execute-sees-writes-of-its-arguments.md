# EXECUTE's statement sees what its arguments wrote

Area: snapshots. Kind: wrong. Outcome: left.

Newly found, by the final audit. In `EXECUTE show (bump())`, where `bump` updates a row, `show` reads the new row.
PostgreSQL takes the snapshot before it works out the arguments, and reads the old one. The likely cause, which was not
checked, is that the arguments run as a statement of their own. Parameters that a driver binds are not affected.

`tests/known-issues/snapshots/execute_sees_writes_of_its_arguments.py` shows it, and passes on PostgreSQL 15.
