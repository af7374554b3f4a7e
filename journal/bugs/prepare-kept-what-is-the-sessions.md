# PREPARE accepted an exported snapshot, and an advisory lock that its session shared

Area: statements. Kind: promise. Outcome: fixed.

Two leads of the review of `69d893fa`. The snapshot could be imported for as long as the transaction stayed prepared.

**Cause.** Nothing looked for an export. A shared lock was noticed only if the session had taken it first.

**Fix.** Both get 0A000, as in PostgreSQL.

**Test.** The scenario `two-phase/statements.txt`.

**Cost.** None.
