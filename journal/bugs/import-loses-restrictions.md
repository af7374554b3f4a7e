# An imported database was more open than its source

Area: moving. Kind: security. Outcome: fixed.

Shown by `moving/import_loses_restrictions.py` and `moving/import_loses_database_and_role_settings.py`.

**Cause.** A plain import dropped REVOKEs along with grants and owners. Neither kind carried the database's own privileges or settings. The cutover only added to what the first run had carried.

**Fix.** `access.rs` carries the database's privileges and settings. A plain import closes to PUBLIC what the source has closed, and every SECURITY DEFINER function, which it names. Each step records how to take it back, and the cutover takes all back and carries them again in one transaction. A REVOKE is no longer omitted along with a GRANT that is not supported.

**Test.** In `cluster/importing.rs`: `a_plain_import_opens_nothing`, `rights_and_settings_are_those_at_the_cutover`.
