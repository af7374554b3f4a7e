# The audit trail logged a password if its routine was spelled unusually

Area: access. Kind: security. Outcome: fixed.

Found by a test of the fix that hides such passwords: `access/audit_misses_a_routine_by_its_spelling.py`. The name was longer than 63 bytes, or followed an escape.

**Cause.** A block is logged before its calls are bound, so the words of its text were compared with stored names.

**Fix.** CALL goes by its bound procedure. A name that may have been cut matches as a prefix, and a text with escapes counts as naming any routine.

**Cost.** Where some routine mentions a password, a utility statement with a backslash and a parenthesis is recorded without its strings.

**Test.** `a_password_is_hidden_however_its_routine_is_spelled` in `cluster/audit_trail.rs`.
