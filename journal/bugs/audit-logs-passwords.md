# The audit trail logged passwords

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`: `access/audit_logs_password_of_a_do_block.py`. A DO block's own record hid them, and those of its inner statements did not.

**Cause.** Each writer of a record redacted its own text, one did not, and none redacted parameters. Only three kinds of statement were thought to hold passwords. CREATE SUBSCRIPTION,
CREATE USER MAPPING, CREATE FUNCTION and the call of a routine that sets one leaked too.

**Fix.** All texts and parameters pass `Session::redact`. Once a statement of any kind, or a routine that it names or runs, mentions a password, the rest of that statement's records hide their values.
`tidepool up` makes logs that only their owner reads.

**Limits.** A value that nothing calls a password can't be told from any other. A role can hide its statement's strings by using the word, as it could with a DO before. The objects are still recorded.

**Cost.** With the trail on, each statement's text and its functions' definitions are searched.

**Test.** `cluster/passwords.rs`.
