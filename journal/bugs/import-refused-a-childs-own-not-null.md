# An import from 18 refused a child's own NOT NULL

Area: moving. Kind: promise. Outcome: fixed.

**Cause.** If only an inheritance child makes a column NOT NULL, as its own primary key does, the `pg_dump` of PostgreSQL 18 writes `NOT NULL id` as a constraint of the table. That was a syntax error.

**Fix.** CREATE TABLE ... INHERITS takes it.

**Test.** `a_child_of_18_keeps_its_own_not_null`.
