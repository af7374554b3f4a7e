# A grantee's imported trigger ran as its table's owner under `confine_code`

Area: access. Kind: security. Outcome: fixed.

Found by a review, and shown by a tester: the trigger's condition called a function that was closed to its maker.

**Cause.** PostgreSQL records no maker, and the import took each trigger for the owner's.

**Fix.** A trigger gets only PUBLIC's rights under `confine_code` if another role has TRIGGER on its table, owns one of its functions, or could gain by its condition.

**Still open.** A trigger that calls only the owner's function, whose maker has since lost TRIGGER; and those that `psql` restores or an earlier release stored.

**Cost.** An owner's own trigger on such a table may get 42501 under that setting, until it is created again.

**Test.** `import_differences::a_trigger_that_a_grantee_may_have_made_does_not_get_the_owners_rights`.
