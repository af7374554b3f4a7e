# A node's first 08007 raised no alert

Area: stores. Kind: promise. Outcome: fixed.

`stores/alert_misses_the_first_unknown_outcomes.py`, from the review of `69d893fa`. The rule goes by an increase.

**Cause.** The series began with its first error.

**Fix.** It is exported from 0.

Test: cluster `monitoring::unknown_outcomes_are_counted_from_zero_so_that_the_first_raises_the_alert`. Cost: none.
