# In a procedure, any CALL, SET or DDL made the loops around it read all their rows

Area: statements. Kind: wrong. Outcome: fixed.

Found by comparing random programs in PL/pgSQL. The rest of a loop's query ran at once: it locked every row, had all
its effects early, and gave rows that the body had since updated. WHERE CURRENT OF the loop's cursor then failed with
34000.

**Cause.** A procedure that commits could not reach its callers' loops, so they stored their rows beforehand, just in
case.

**Fix.** They are left with the session for the length of the call, and stored when a transaction really ends. After
that the loop's cursor is no longer known by its name, as it still is in PostgreSQL. The same programs showed that
FOUND was not set when INTO STRICT failed.

**Test.** The end of `crates/sql/pgwire/tests/scenarios/alone/plpgsql.txt`.
