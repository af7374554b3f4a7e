# The fence refused the `go-back` of release 0.6

Area: moving. Kind: stop. Outcome: fixed.

A tester found it in [an earlier fix](closed-source-gave-ids.md). After a cutover by this release and a rollback, 0.6's `go-back` failed with "this database is closed".

**Cause.** The fence lets the tool pass by a setting that 0.6 does not set, so it refused the `setval` that carries the sequences back.

**Fix.** PostgreSQL's fence also lets connections pass that bear the tool's `application_name`. Only superusers can connect there, and they could already pass on purpose.

**Test.** `closed_sides::a_closed_source_admits_what_release_0_6_does_to_go_back`.

**Cost.** 0.6 can't remove this release's fence. It opens the database, and warns that `DROP SCHEMA tidepool_fence CASCADE` is left to do.
