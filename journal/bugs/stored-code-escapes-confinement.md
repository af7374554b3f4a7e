# An ordinary role's code ran as the superuser in spite of `confine_code`

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`. In each case the role could make itself a superuser, or read any table.

| Script | Cause |
|---|---|
| `access/default_escapes_confine_code.py` | A default or a view was a plain part of the plan, and could turn the setting off |
| `access/set_function_escapes_confine_code.py` | A set-returning function in a select list bypassed `Session::call` |
| `access/inlined_function_escapes_confine_code.py` | Inlining knew nothing of the setting |

**Siblings.** Casts to a domain, a domain's default in ADD COLUMN, parameters' defaults, aggregates, `security_invoker` views, `pg_stats` within a view, a trigger that names a superuser's function,
a cursor that confined code leaves open, and RESET ROLE in a function that is called after SET ROLE. And the reverse: an ordinary role that turned the setting on ran others' checks as their owners.

**Fix.** [One door](../one-door-for-stored-code.md).

**Cost.** Under the setting no function is inlined, each marked call changes the role twice, and `current_user` in an ordinary role's view is that role.

**Test.** `cluster/confinement.rs` crosses 21 places with 7 attempts.
