# An upgrade rebuilt a sound index in another time zone

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of [an earlier fix](calls-ignored-domains.md): `upgrade_rebuilds_a_sound_index_in_another_zone.py`.
Queries missed rows in an index on an IMMUTABLE function that relied on the application's time zone.

**Cause.** Any domain in the database put every index on a polymorphic function in doubt, and the rebuild used the owner's zone.

**Fix.** A domain must be in reach: in a column or a cast of the expression, or in what its functions take, return or mention (`reaches_domain`).

**Left.** It is still a guess, and a composite type counts as a domain. An index that is rebuilt gets its owner's settings.

**Test.** `its_sound_indexes_are_not_rebuilt_for_a_domain_out_of_reach`, in `cluster/last_release.rs`.

**Cost.** None.
