# A replaced primary stayed open unless one process read one file and got a commit through

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. Both sites wrote after a failover beside a change of key, full disks, a spare backup, or a backup that could not write.

**Cause.** Only the backup at work looked, only once it had started, only for the next term, and an error left the site open. Full stores refused the closing commit, and those of a step-down.

**Fix.** See [closing a replaced site](../closing-a-replaced-site.md). Small commits of a site's own state may use the stores' reserve.
Nodes that join again on full disks now count as back, where a command waited a minute for them.

**Test.** `two_writers`, and `full_disks::a_full_paired_site_...`.

**Cost.** Each paired backup lists the repository's top folder once a second. A damaged later claim stops writes until it is deleted.
