# A mark says that a row was written under FOR UPDATE

**The problem.** In PostgreSQL, FOR KEY SHARE ignores a plain update, and treats one under FOR UPDATE as a change of key. So it must know whether *any* version since
its snapshot was written under that lock, long after the lock has gone. [Three scripts](bugs/key-share-guesses-the-writers-lock.md) showed wrong answers without that.

| Option | Verdict |
|---|---|
| Always take the newest version | Was tried. It shows half of a plain transfer. |
| Go by the holders that the statement has waited for | Was tried, and mended twice. It misses a holder that has ended, and blames an idle one for the next write about once in 1,000 to 5,000 statements. |
| Make a key share wait for plain updates | Not built. Every insert of a posting would wait for its account's writers. |
| The row's owner notes the lock's mode at the install | Not built, though it first looked best. The note is in no log, so after a page is lost or evicted every changed parent is in doubt, and inserts get 40001. |
| A flag in each version | Not built. It changes stored pages and logs, and pruning drops the middle versions that have it. |
| A mark: the deletion of the row's key with one more byte | Chosen. |

Marks are already logged, replayed, spilled, prepared, skipped by the change feed, and kept for as long as an older snapshot lives. So no stored form changes.

A mark was first turned down because it would break chains on hot rows. That was a wrong guess: in a chain its claim is shared, as that of an index entry is.
It does cost a claim, which overlaps with the timestamp unless the commit goes to the sequencer.
