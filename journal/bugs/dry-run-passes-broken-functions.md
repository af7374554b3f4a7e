# A dry run passed functions that failed at their first call

Area: moving. Kind: promise. Outcome: fixed.

`wrong/dry_run_passes_broken_functions.py`.

**Cause.** Only errors 0A000 were kept. Worse, bodies were bound with an empty search path, so a statement that named a table without its schema was never checked.

**Fix.** All errors are kept, but for a list of those that may pass by the time it runs. Bodies are bound with every schema on the path, records get the fields of their queries, and the functions of 16 to 18 are known by name.

**Test.** In `cluster/import_differences.rs`: `a_dry_run_names_the_bodies_that_would_fail_and_no_others`.
