# A restored trigger's condition ran as its table's owner under `confine_code`

Area: access. Kind: security. Outcome: fixed.

Found by a review. A grantee's trigger that `psql` had restored from PostgreSQL, or an earlier release had stored, could call in its WHEN what only the table's owner may.

**Cause.** A trigger with no recorded maker counted as the owner's.

**Fix.** It is now recorded that the owner wrote a condition, and one without that record has PUBLIC's rights. Nothing is recorded while `check_function_bodies` is off, as it is in every dump's session.
The record follows the makers in the catalog's row, where 0.6 does not look. If 0.6 writes the row again, it is lost, which only takes rights away.

**Still open.** The function's arguments. A dump is the same whoever chose them, and to confine every restored trigger's function would break most owners' own.

**Cost.** Under that setting, an owner's old or restored condition gets 42501 if it needs more than PUBLIC has, until the trigger is created again.

**Test.** `confinement::a_restored_triggers_condition_has_only_the_rights_that_all_have`.
