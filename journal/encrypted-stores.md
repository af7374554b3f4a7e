# Stores encrypt below the journal

**Problem.** A stolen disk must not give up the rows, and a commit must not wait longer for that.

| Option | What decided |
|---|---|
| Nodes encrypt pages and records | Stores read inside them, and every node would need the key |
| An authenticated cipher for each payload | The journal reads at any offset when it looks past damage |
| **A stream cipher by file and offset, in a wrapper of `Disk`** | Nothing above it changes, so the simulator's findings still hold. It does not notice forgery |

Counting from the file's number would repeat the stream after a disk is wiped or rolled back, and in three stores
with one key. So each file starts with a random number.

The wrong key would make every batch look damaged, and the store would quietly mend itself by dropping them. So the
directory names its key's fingerprint.

**What it costs.** In one profile under transfers, 4% of the stores' processor time. Later, on a quiet machine with 24 nodes
and 960 clients, three runs of 10 s each, alternately:

| | Plain | Encrypted |
|---|---|---|
| Transfers a second | 99,499; 98,922; 93,564 | 95,709; 74,268; 92,742 |
| The stores' processor time for each, in µs, of about 220 for stores and nodes | 22, 21, 22 | 24, 24, 24 |

In the slow run the host withheld the processors for 47 s in all, against under 10 s in the others.
