# An import trusted a moved link, and missed a removed file of rules

Area: moving. Kind: security. Outcome: fixed.

Found by a tester. An import carried a password that the source refused, after `pg_hba.conf` had been linked to an older file, or an included file removed, with no reload.

**Cause.** It went by the times of the files that are there now, and PostgreSQL shows those only through their links.

**Fix.** It asks the server. For each role whose password the files admit from the importer's address, it begins a login, and compares what the server asks for with the rule (`hba_greetings.rs`). A missing file is in doubt if its directory has changed since the reload.

**Not chosen.** Doubting all whenever the directory of `pg_hba.conf` has changed. That is mostly the data directory, which a promotion or a new log file changes, and a needless doubt locks the applications out.

**Still open.** A moved link, if the older file admits the role only from other addresses.

**Cost.** One short connection for each such role, also in the cutover's pause.

**Tests.** `import_differences::no_password_is_carried_on_rules_that_a_link_has_come_to_lead_to`, `no_password_is_carried_once_an_included_file_has_been_removed`.
