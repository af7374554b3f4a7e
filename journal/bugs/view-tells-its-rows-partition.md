# A view told its row's partition

Area: access. Kind: security. Outcome: fixed.

A review of the fix for `tableoid` suspected it; there was no script. `RETURNING old.tableoid` through a view gave the partition, and so the key, to a role that may not read it.

**Cause.** Anything with a row type had a `tableoid`, and only tables asked for SELECT.

**Fix.** A view has none, as in PostgreSQL.

**Cost.** None.

**Test.** `hidden_values::tableoid_and_the_where_of_copy_take_select`.
