# `backup --retire` ended a pairing that kept two sites from writing

Area: backups. Kind: loss. Outcome: fixed.

A tester found two ways. Retiring the old copy of a moved repository unpaired the live primary, so a failover did not close it. And retiring at a site that had been replaced let that open at its next restart.

**Cause.** An old copy was known only by a cursor of one of its series that had gone further. There is none after a new series, or in the first second after the move.
And the command deleted the pairing though it had read a later claim.

**Fix.** A repository is an old copy whenever the cluster keeps commits only under other names. If a backup runs under another name, the command waits for its next segment. A site with a successor keeps its pairing until it is deposed.

Tests: `retiring_the_old_copy_of_a_repository_leaves_the_sites_paired` and `a_replaced_site_does_not_end_its_pairing_before_it_is_deposed`, in `two_writers`.
