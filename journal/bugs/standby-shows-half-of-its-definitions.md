# During its first copy, a standby showed some tables and not others

Area: backups. Kind: wrong. Outcome: left.

Newly found, by reading. `tests/known-issues/backups/standby_shows_half_of_its_definitions.py` shows it.

**Cause.** Definitions of over 64 MiB in all are written in several commits (`write_catalog`), and no one keeps clients out meanwhile. A view whose
table is still missing fails with 42P01. All rows are there by then, and all is whole once the command says that it serves reads.

A promotion can't see half: tried in that state, it was refused, since the stage changes only in the last commit. For a restore, the manual already says to keep clients away.

**Why it is left.** The nodes would have to refuse clients while a restore is under way, but not the command's own queries.
