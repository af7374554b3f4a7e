# `promote` left a claim that the old site could not read

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. Run as root, or first without the key, it left both sites taking payments.

**Cause.** The claim was made before any file had been read, and with the caller's id. A lost claim also made it take the primary's own term.

**Fix.** It reads the series' end and the slots first, and takes the term from the series too. Root writes to the directory of paired sites on a thread that has become their files' owner. Changing the owner afterwards would have left a file of root's behind a kill.

**Test.** `two_writers::a_promotion_with_a_wrong_key_writes_nothing`, `root_leaves_only_files_that_the_services_can_read`, `a_lost_claim_is_not_made_again`.

**Cost.** None.
