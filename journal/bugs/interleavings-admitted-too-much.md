# The comparison of random schedules with PostgreSQL admitted too much

Area: snapshots. Kind: promise. Outcome: fixed.

Listed without a script, as a hole in the tests.
`cluster/interleavings.rs` ended a schedule without complaint at broad classes of difference, and drew no functions, cursors, partitions or
DDL.

It draws those now, and admits a difference only under narrow conditions and by words that must stand in `docs/connections.md`. That found
the bugs of `conflict-keeps-a-stronger-lock.md` and `cursor-locks-a-row-that-it-skips.md`. It also found several places where tidepool waits
longer than PostgreSQL, or not as long. Those were not changed: the document now names them.
