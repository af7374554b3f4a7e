# An import trusted rules for logins that were not in force

Area: moving. Kind: security. Outcome: fixed.

A tester had an import carry a password that the source refused: with `pg_hba.conf` edited and not reloaded, and with `"+staff"` or `"all"` in quotes.

**Cause.** `pg_hba_file_rules` shows the file as it is now, and without its quotes.

**Fix.** `hba_files.rs` reads that file and all that it includes. If one has changed since the last reload, or quotes a keyword, no password is carried, and a warning says why. In such doubt `go-back` names every password that only PostgreSQL has.

**Limits.** PostgreSQL gives a file's times in whole seconds, so an edit in the very second of a reload goes unseen. So does the removal of a file of `include_if_exists`.

Test: `import_differences::no_password_is_carried_on_rules_that_only_seem_to_admit_it`. Two older tests wrote their rules without a reload, and now load them.
