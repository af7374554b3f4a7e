# An import forgot the settings of the source's server

Area: moving. Kind: wrong. Outcome: fixed.

`wrong/import_forgets_the_servers_settings.py`. A source that was SERIALIZABLE by its configuration became READ COMMITTED. A setting that the target refused was only a warning.

**Cause.** Only `pg_db_role_setting` was read.

**Fix.** `settings.rs` reads `pg_settings` on a connection that has set nothing, and `pg_file_settings` for what that hides: an application's own settings, and those that the importing role overrides.
All but a list of tuning and logging are carried or refused, and so are preloaded libraries. The categories of `pg_settings` would have been shorter than that list, but are translated.

**Test.** In `cluster/import_differences.rs`: `the_servers_settings_are_carried`, `a_setting_that_the_target_lacks_is_refused`.
