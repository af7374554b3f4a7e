# Closing a site that another has replaced

**The problem.** Testers got two writers in eight ways. In each, the old site stayed open because one process failed to read one file, or to commit.
But deposing a site is final, so the obvious cure, to close on any doubt, would let a stray file end a healthy primary.

## Options

Only the chosen ones were built.

| Question | Chosen | Else |
|---|---|---|
| What does doubt do? | The nodes withhold writes, in memory. A restart begins closed anyway, so nothing need be stored, and it works on full disks. | A third stored stage: a new format, and a commit. |
| What is a sign? | A later claim in the listing, or a later term at the archive's end. | A failed read of the next claim: S3 refuses missing keys to some roles, and an outage would close the bank. |
| Who looks? | A task beside all that a backup does, so also a spare, and one that can't write. | A look in each place where it waits: the next new wait would lack it. |
| When does a clearance lapse? | After 3 s without a lease, unless a peer has kept its own. | At each lapse of a lease: every election would stop writes while the backup is away. At each join: the stores' return evicts no one. |
| How is a word known to be newer than the standstill? | The node begins an epoch, which the backups of 0.6 answer too. | A token in the message, which they would not send. |
| Where is a session's role checked? | In the session, by a count of the node's doubts. | In the engine's commit: a standby's own upkeep commits there too, and a session that must wait could only fail. |

**Wrong guesses.** That a long lapse of the lease ends all open transactions, so that a check at their start would do. An idle one outlasts it, and so the commit checks too.
And that full stores need only take the site's own rows. A step-down also drops the slots.

## What is left

A site that can reach no repository can't know.
The two messages that this adds are unknown to the nodes of 0.6, which hang up. No command waits for them, so the format stays 16.
