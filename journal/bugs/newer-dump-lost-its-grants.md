# A dump of PostgreSQL 17 lost its grants

Area: moving. Kind: promise. Outcome: fixed.

Found by a test of the operator's tools: `newer_dump_loses_its_grants.py`.

**Cause.** GRANT refused every option of a membership, and every list with MAINTAIN.

**Fix.** An option that says what holds anyway is accepted. Beside other privileges, MAINTAIN is left out with a warning.

**Test.** `a_newer_dumps_grants_are_understood`, in `cluster/ways_out.rs`.

**Cost.** None.
