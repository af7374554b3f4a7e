# `go-back` waited for a reader with both sides closed, and lost an owner's column

Area: moving. Kind: stop. Outcome: fixed.

Found by a test of the earlier fixes: `go_back_waits_for_a_reader.py`, `go_back_revokes_the_owners_column.py` and `way_back_stops_after_row_security_is_enabled.py`.

**Cause.** Restoring what the cutover had suspended ran ALTER TABLE in the pause, untried. It took a table's privileges from tidepool, but its columns' from PostgreSQL.
And FORCE was suspended only where it bound the owner on the day of the cutover.

**Fix.** Each statement is tried while tidepool is open, and waits 5 s at most, then and in the pause. The error names the holders. Columns' privileges come from tidepool too.
Guards are suspended on every table, whoever owns it.

**Test.** `a_return_carries_the_owners_columns_and_names_a_reader_before_it_closes`, in `cluster/way_back.rs`.

**Cost.** The trial may hold up PostgreSQL's applying for 5 s.
