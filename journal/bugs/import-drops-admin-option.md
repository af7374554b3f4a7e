# An import dropped ADMIN OPTION without a word

Area: moving. Kind: promise. Outcome: fixed.

Listed without a script.

**Cause.** tidepool has no options on memberships.

**Fix.** It is named before the copy. A membership of PostgreSQL 16 with INHERIT FALSE or SET FALSE, which would be more open here, is named and not granted (not tested: the tests have PostgreSQL 15).

**Test.** In `cluster/importing.rs`: `rights_and_settings_are_those_at_the_cutover`.
