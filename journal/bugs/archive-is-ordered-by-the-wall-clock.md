# After a wrong clock, a restore gave an older state or the wrong moment

Area: backups. Kind: loss. Outcome: fixed.

`backups/archive_is_ordered_by_the_wall_clock.py`. Series were compared, and segments bisected, by the time of day.

Series are now ordered by the cluster's timestamps (`survey.rs`), also when a backup looks for the one to go on with and a standby for its successor. `--at` reads the moments of one base's
stretch of the log, and takes one only if it lies just before the time, and the clock passed that time once (`moments.rs`). Two siblings: a base that began
"in the future" no longer puts off the next, and such a time no longer hides later ones from `tidepool status`.

Tests: `tests.rs` of the backup crate, on archives that it makes up. They can't run on the old code.

Cost: `--at` reads the log from its base to the next one once more.
