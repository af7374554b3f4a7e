# A table's former owner kept its grants on columns

Area: privileges. Kind: security. Outcome: fixed.

Listed without a script.

**Cause.** Only the table's own list was handed over.

**Fix.** `Object::set_owner` hands over those of the columns too.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
