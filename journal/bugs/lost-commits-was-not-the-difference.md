# `lost-commits` did not tell the difference between two sites

Area: backups. Kind: wrong. Outcome: fixed.

Found by testers. It died at an enum, printed a composite as `()`, and gave some keys as internal bytes. It left out what a large transaction or a load had written before the failover.
After a rewrite it listed all of a table's rows, and hid the payment that was lost. The manual said to enter the list again, which can double a payment.

**Cause.** It had only the writes since the failover, and the site's last definitions, without their types.

**Fix.** It replays the lost commits on the rows and definitions that [the repository has](../listing-lost-commits.md), with the feed's `ReplayedCatalogs`. Whatever it lacks gets a line with `missing`, and the exit status 1.

**Test.** `lost_commits::*` applies the list to the new site's rows, and expects the old site's, over generated types and transactions.

**Cost.** It needs the repository and its key for a complete list. A deposed site stores one more row. A line with `large` now appears only if rows may be missing.
