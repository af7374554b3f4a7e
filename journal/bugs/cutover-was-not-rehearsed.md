# A cutover found out too late that its way back could not work

Area: moving. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa`: `moving/cutover_never_ends_without_a_route_back.py`, `moving/way_back_stops_at_tables_that_postgresql_cannot_apply.py`, `moving/dry_run_of_a_cutover_checks_nothing.py`.
Without a route back the command never ended. Some tables stopped the subscription at their first change. A dry run of the cutover succeeded without a look.

**Cause.** The subscription was first tried after the cutover's commit, and a dry run returned as soon as it found an import.

**Fix.** Before it closes anything, the cutover subscribes on trial, and refuses a table without a key whose columns PostgreSQL can't compare. A dry run makes the same checks, and no longer stops the running import.
A failure after the commit says that the cutover is done. A TRUNCATE of a table that a partitioned one refers to still stops PostgreSQL's subscription, and the cutover only warns of each such table.

**Test.** `cluster/way_back.rs::a_way_back_that_would_not_work_is_refused_before_the_source_is_closed`, `cluster/import_proofs.rs::a_dry_run_makes_the_checks_of_a_cutover_beside_the_import`.

**Cost.** The trial makes a role on the target for a moment, even in a dry run.
