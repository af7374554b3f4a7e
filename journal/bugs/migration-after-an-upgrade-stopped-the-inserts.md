# A migration after an upgrade stopped the inserts

Area: statements. Kind: stop. Outcome: fixed.

Found by a test of [an earlier fix](calls-ignored-domains.md): `migration_after_an_upgrade_stops_the_inserts.py`.
After a new overload or a database's first domain, every INSERT into a table with an old unique index on a function got 55000.

**Cause.** A sound index stayed on the list of old ones for good, and was judged anew by each later catalog.

**Fix.** It is [decided once](replaced-function-revived-a-stale-index.md), and a sound one leaves the list.

**Test.** `a_later_migration_puts_none_of_its_indexes_in_doubt`, in `cluster/last_release.rs`.

**Cost.** None beyond that step's.
