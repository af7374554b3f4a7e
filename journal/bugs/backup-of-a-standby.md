# A backup of a standby restored tables that shared their rows

Area: backups. Kind: loss. Outcome: refused.

`backups/backup_of_a_standby.py`. A standby holds the first site's trees and ids, and its own records know neither the incarnations that made them nor the trees being
filled.

`tidepool backup` now refuses a standby, and says to back up the first site. A promoted cluster has skipped those incarnations, and can be backed up.

Test: `takeovers::a_standby_is_not_backed_up_and_not_promoted_from_a_place_that_lacks_its_series`, seen to fail.
