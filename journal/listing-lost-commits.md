# Listing what a failover has lost

**The problem.** `lost-commits` read the deposed site's spool, and decoded it by the site's last definitions. Testers showed [six ways](bugs/lost-commits-was-not-the-difference.md) in which that is not the difference between the sites.
Two were of decoding. The others need something from before the failover: a deleted row, a large transaction's first intents, a load's first batches, or the tree that a rewrite has replaced. The site has written over those.

| Option | |
|---|---|
| Have every paired site record the change feed's events | Each commit would pay, for a day that may never come. Commits of release 0.6 would have none, and a large transaction's first events would still be missing. |
| Keep old versions at the site while its backup is away | An outage of the repository would fill the primary. |
| Compare the two sites' tables | The new primary has moved on, and a difference has no commits. |
| Only say what is missing | Honest, but the site is replaced in the next step, and the rows go with it. It is what remains without the repository. |
| **Read the repository, as a restore to the failover would** | It costs commits nothing, and `Plan` already knows how a base, its log and large transactions make one state. |

None of the others was built or measured.

A first idea was to read the repository only for deletions and rebuilds. But without the old row, no one can tell an insert from an update, or the amount of a payment that was logged as a whole row. So every line has `was`.
Another was to take the repository's name from the spool's cursor, which has only a hash of it. The commit that deposes the site now stores it.

**Cost.** The spool is read three times, the log since the last base up to four times, and the base's files of the changed tables up to three. Rows are held in memory, up to 2 GiB, and as much of large transactions. That bound has no test, and nothing was timed at scale.
