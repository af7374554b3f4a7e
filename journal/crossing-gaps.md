# Taking a standby across a gap in the log

A full stop, a power cut or 35 s without the backup [ended a standby for good](bugs/new-folder-ended-the-standby.md). These were weighed on paper, and only the last was built.

| Option | |
|---|---|
| Store the holds, as the change feed does | Closes the gap of a full stop. But a hold must give way to commits in the end, so gaps remain. And a copy of the disks would have the hold too. |
| Let commits wait for an absent backup | A stopped backup would stop the bank. |
| Empty the standby, and fill it again | For hours there is nothing to promote, just after the first site has had trouble. |
| Write the differences behind a curtain | The same, for a shorter time. |
| Write the differences in one turn | A busy site changes more than a frame holds while a base is read. |
| **Write the differences as a large transaction** | Intents show to no one, and one small commit makes them count. The nodes need nothing new. |

The first plan wrote every difference as an intent. But the first site's own large transactions have intents on the standby, and their outcomes come in the same last turn.
Of two intents on a key, the one that is resolved first wins. So such keys are written in the last turn itself.

## Without the old folder

A clone has its original's id, and only the old folder's last note told their backups apart. Going by the id alone would let a wrong `--from` replace the standby's commits with a clone's.
Asking the base for a note from after the standby's position is safe, but an idle site commits none. So each turn keeps its segment's note, and the base must have that.

## What remains

- The moments within a gap can't be restored.
- The last turn takes at most 128 MiB: the changed definitions, and the rows that changed in the gap and that a large transaction holds at the goal. Beyond that the standby [waits for its end](bugs/large-transaction-stopped-a-crossing.md).
