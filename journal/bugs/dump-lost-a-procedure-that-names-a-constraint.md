# A dump lost a procedure that says ON CONFLICT ON CONSTRAINT

Area: moving. Kind: wrong. Outcome: fixed.

Newly found, as a sibling of [the dump that was out of order](dump-is-out-of-order.md).

**Cause.** The constraint comes after the rows, and nothing told `pg_dump` that a BEGIN ATOMIC body needs it.

**Fix.** The body depends on the constraint, as in PostgreSQL. One that an older build kept must be defined again to do so.

**Test.** `dependents.sql` in the differential scripts, which also goes through a dump.
