# A restored trigger ran as its table's owner in spite of `confine_code`

Area: access. Kind: security. Outcome: fixed.

Found by a test of [an earlier fix](grantees-trigger-escapes-confinement.md): `access/restored_trigger_escapes_confine_code.py`. After a dump and a restore, an ordinary role became a superuser.

**Cause.** A dump did not say who had made a trigger.

**Fix.** pg_dump copies the text of `pg_get_triggerdef(oid, false)`, so that ends with a comment which names the maker, if that is not the table's owner. CREATE TRIGGER heeds the comment
if its own role has the named one's rights, so no one gains by writing it. A maker that does not exist gets only the rights of PUBLIC. Guessing from the grants would have confined owners' own triggers.

**Limits.** PostgreSQL and earlier releases never recorded a maker, so nothing can find that of their triggers.

**Cost.** That form of the function differs from PostgreSQL's by the comment. The forms that psql and most tools use have none.

**Test.** `dumps::a_dump_keeps_the_makers_of_triggers`.
