# A role needed EXECUTE on functions that its statement would never call

Area: privileges. Kind: wrong. Outcome: fixed.

Newly found. A SELECT failed with 42501 if an index of its table called a closed function, and so did a DELETE under such a check. Once
maintenance and foreign keys' actions were bound as the owner, a superuser's CREATE INDEX, cascade and `tidepool check` failed too.

**Cause.** All of a table's expressions are bound with each use, and binding checked the right.

**Fix.** One that the role may not run is bound to fail when it is evaluated (`standing_expression`). A DELETE still needs the right to
an index's function, since it computes the old entries.

**Test.** `rights-not-needed.sql` in the differential scripts.
