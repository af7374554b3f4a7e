# A backup went on in an archive that had lost its end

Area: backups. Kind: loss. Outcome: fixed.

`backups/backup_resumes_over_a_gap.py`. A hold vouched for having had no break, though the earlier run had moved it past the last segment that was left.

A hold now vouches only to a caller whose position is at or after its own. The run then starts a new series. It does not release a hold that has
moved on, since the other run may still be at work, and it fails if that run is writing to the same series.

Test: `archives::a_backup_does_not_go_on_in_an_archive_that_has_lost_its_end`, seen to fail.
