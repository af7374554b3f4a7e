# A grantee's trigger ran as the superuser in spite of `confine_code`

Area: access. Kind: security. Outcome: fixed.

Found by a test of the fix for [stored code](stored-code-escapes-confinement.md): `access/trigger_condition_escapes_confine_code.py`. A role with TRIGGER on a superuser's table turned the setting off
in a WHEN, or gave a superuser's function its arguments, and became a superuser. The first was a regression.

**Cause.** A trigger counted as code of the table's owner, and that fix had taken the restricted scope from a superuser's expressions.

**Fix.** A trigger that is made by a grant stores its author, in a further field of the catalog's row, and its condition and call are confined to that role. Under the setting, every table's expressions are restricted again.
Going by who holds TRIGGER would need no storage, but would miss a revoked grant and confine the owner's own triggers.

**Limits.** No earlier release has the author, and a dump got it [only later](restored-trigger-lost-its-maker.md). Such a trigger's condition can change no setting or definition, but it and the arguments count as the table's owner's, as in `69d893fa`.

**Cost.** A few bytes for such a table.

**Test.** `a_trigger_has_the_rights_of_the_grantee_who_made_it` in `cluster/confinement.rs`.
