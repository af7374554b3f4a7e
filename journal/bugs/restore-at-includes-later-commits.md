# A restore to a moment had commits from seconds later

Area: backups. Kind: wrong. Outcome: fixed.

`backups/restore_at_includes_later_commits.py`. A segment was taken whole if its end had been *asked for* by the wanted time, though a stalled node answered five seconds later.

A segment's end is now a moment like any other, and counts only if it was answered by then. The backup also no longer waits for a silent node before it asks the next for a moment.

Test: `a_segment_that_was_slow_to_end_is_not_taken_for_an_earlier_time` in the backup crate, on a made-up archive.
