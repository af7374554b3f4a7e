# What a place knows of a series that it can't read, and of a copied cluster

Two losses came from guesses about a place: [a folder that could not be opened was taken for older](bugs/folder-with-another-key-is-passed-over.md), and
[a copy that lacked nothing was taken for the original](bugs/clone-takes-over-the-place.md). The options below were weighed on paper; only the chosen ones were built.

## How far does an unreadable series go?

| Option | |
|---|---|
| Refuse whenever one can't be read | Safe, but an old folder in cold storage, or under a retired key, would stop every restore |
| Refuse a second key in a place | Forbids changing the key, and does nothing for damage or permissions |
| The files' modification times | Copying a place sets them in the order of the names, which gives exactly the wrong answer |
| Each series records how many segments the others had | Needs a listing, which a refused folder does not give |
| **The end in the clear** | Exact, for another key. It shows timestamps, as the folder's name does already |
| **A census of the holds** | The cluster knows which series can still go on. It needs nothing from the unreadable folder but its name |

The first idea for the census was one bit, "no one else holds the logs". A cluster with two followed places would never have set it. Hence the tag in the name.
A series that was stopped counts as alive until its holds lapse, 30 s later, since it could be resumed.

## Is this cluster a copy?

| Option | |
|---|---|
| The stores' addresses | Catches copied volumes on the same network, but refuses an original that was renumbered, which then has no backups |
| Let both in, and have the restore refuse | The status would call a place restorable that is not. And until the original's next backup, a restore gives the copy's rows |
| The directory's inode | Takes a store that was wiped and healed for a copy |
| **A file with a random name, and its time of creation** | The name follows the bytes, and the time does not. It accuses only real copies, and misses those of whole volumes |

## What a test of these fixes changed

"It accuses only real copies" was a wrong guess: `mv` between two disks is a copy too. And it let a clone pass whenever it found no namesake.

- **A lineage replaces the random name.** A store that starts takes it from its listed peers, so it outlasts moves and wipes in turn, and having none in common is reason to refuse.
- **A copy in the original's seat is a move.** It has the same host name and address, and the old file is gone. Nothing else tells a move in a full stop from a clone.
- **Addresses count if someone still runs there.** That spares a renumbered original. The first try demanded that the twin show the cluster's id and the last note. It failed, because a clone
  often has another secret. Counting any store there would in turn refuse an old clone its own place after an upgrade, so for a place without addresses the directories must also be newer than the series.
  The addresses then come from the stores. The map would not do, since a clone with another secret enters its own there.
- **Times of modification serve for old series after all,** if they are also compared with a time inside the latest segment. A copied place then has only later times, and is in doubt as before.
