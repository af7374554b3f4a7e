# The audit trail logged a password that a block passed to a routine

Area: access. Kind: security. Outcome: fixed.

Found by a test of the fix for [passwords in the trail](audit-logs-passwords.md): `access/audit_logs_a_password_that_a_block_passes_on.py`. DO, PREPARE, DECLARE, COPY and CREATE TABLE AS showed it.
A call in the arguments of CALL or EXECUTE was missed too.

**Cause.** These are logged before their calls are bound, so no plan named the routine.

**Fix.** For a statement without a plan, any routine whose name is among its words counts, in strings too.

**Cost.** With the trail on, such a statement goes through the names of all routines if it has a parenthesis. One that merely has such a name loses its strings.

**Test.** `cluster/passwords.rs`.
