# Two things that no copy can know

Both were listed as bugs. We looked for a fix of each, and found that any would break another promise. They are now among [the limits](../README.md#limits).

## How many ids a lost site drew

Take two runs with the same repository. In one the primary is destroyed as its link fails. In the other it goes on for a while, and draws a sequence's values up to any *v*.
The standby sees the same in both, so it gives the same first id. For a large enough *v*, the second run has given that id already.

Only the range bounds *v*, and the time: no sequence gives two million values a second. So a skip by the time is safe if the range has room for it, as a `bigint` has. For a `smallint` the lost site may have drawn all values, and no id is safe.

| Option | Why not |
|---|---|
| The primary gives no value that is over a sixteenth of the rest ahead of the archive | That is a true fix. But payments would then stop when the backup is away: after 2,000 rows of a `smallserial`. A backup must never stop its cluster |
| A sequence that can't skip enough refuses until `setval` | A `serial` is such a one a minute after the loss. So most failovers would open a site that takes no insert, and the operator knows no more than we do |
| Skip half of the rest, or by the sequence's past rate | It only moves the *v* at which ids repeat. Half also uses up a `serial` in a few failovers |
| Give each site its own half of the range | A switchover and back would break the order of ids, and an unpaired primary does not know of its standby |

## Whether a cluster is a clone

Stop a cluster, copy its stores' directories, and start the copy under the same names and addresses. If the original never starts again, that is a move, as [the manual](../docs/backups.md#moving-stores) has it.
If it does, the copy was a clone. Until then the two runs are the same, in the copy's disks, its network and the repository, so whatever lets the move back up lets the clone too.
The tests `stores_that_move_to_other_disks_in_a_full_stop_keep_their_place` and `a_clone_that_has_taken_the_place_is_restored_only_by_name` take those same steps, up to the backup.

A snapshot of whole machines is worse: it can't be told from a restart after a power cut, though no operator moved anything.

| Option | Why not |
|---|---|
| Note the machine's or the disk's identity | A move changes those just as a clone does, and a cloned machine keeps them |
| A lease in the repository | A running backup is one already: the clone soon lacks its notes. The gap is an original that is stopped, or does not back up |
| Ask the operator after every move | Moves that follow the manual of 0.6 would end their backups, and snapshots would still pass |
| Ask after every full stop | That is a true fix. But after a power cut nothing would be archived until a person came |

What can be known is used: the original [disputes the place](bugs/clone-takes-the-place-unnoticed.md) as soon as it tries to back up, and the clone's series overwrites nothing.
