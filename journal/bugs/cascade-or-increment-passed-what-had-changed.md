# A cascade took a row that its trigger had changed, and an increment skipped a check that had changed

Area: statements. Kind: promise. Outcome: fixed.

Two of [the statements that PostgreSQL turns down](statement-that-postgresql-turns-down.md).

**Cause.** A cascade locked each child's newest version, and did not ask who had written that. An increment took a valid check on other columns to hold still.

**Fix.** A child that was written after its cascade began gives 27000. A check counts as proven only if its functions read no table, find no other by name, and are known never to have been replaced.
Otherwise the update locks its row and runs the check.

**Not taken.** Distrusting every function is simpler, but would cost a table with `CHECK (is_iban(number))` its increments.

**Cost.** Functions from earlier releases have no such record, so tables whose checks call them lose increments until those are created anew.

**Test.** `changed-meanwhile.sql` of the differential scripts.
