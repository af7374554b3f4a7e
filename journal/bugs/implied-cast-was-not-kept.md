# After a change of type, a check divided integers where it had divided decimals

Area: names. Kind: wrong. Outcome: fixed.

Newly found. `CHECK (amount / parts ...)` changed its meaning when `amount` became an integer. And ON CONFLICT did not find an index that
wrote out a cast which the statement only implied, as every index from a dump does.

**Cause.** A written cast never equalled an implied one, so the form of a definition that spells its casts out was not taken.

**Fix.** Between numbers the two are the same cast. Definitions that an older build kept stay as they are.

**Test.** `dependents.sql` in the differential scripts.
