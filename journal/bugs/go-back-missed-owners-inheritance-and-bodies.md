# `go-back` returned to a superuser's views, inherited rights and old bodies

Area: moving. Kind: security. Outcome: fixed.

A tester found the first two: a teller saw every branch through a view that a migration had made on both sides, and a role that was NOINHERIT on both read its group's table. A review found the third.

**Cause.** The comparison dropped all that a superuser had, ownership too. It took a membership that can only be SET for one that is inherited. It read no bodies.

**Fix.** Any other owner counts, unless both are superusers. Inheritance is compared for each membership. Quoted bodies and settings are compared as text. Views and bodies in the standard's form are reprinted by PostgreSQL, as policies were.
The order of each table's columns is compared too, since [an import had missed that](import-changed-results-unnamed.md).

**Cost.** A trial transaction or two on PostgreSQL for each definition that the sides print differently, before anything is closed.

**Test.** `way_back::what_a_superuser_owns_only_on_postgresql_is_named`, and the two tests after it.
