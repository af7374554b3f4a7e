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
