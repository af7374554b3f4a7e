# An empty disk passed for whole if the first map that it heard was old

Area: stores. Kind: loss. Outcome: fixed.

A lead of the review of `69d893fa`, without a script. It was real in the store's tests: beside a second empty disk, a read returned the older version of an acknowledged page.

**Cause.** The old map gave it no seat, so it had nothing to catch up with, and dropped its doubts. From then on it ignored counts. Its boot numbers were inherited, so those showed nothing either.

**Fix.** A seat comes to a process only by the number that it drew when it copied ahead. Any other new seat was given to an earlier process, so the disk goes on trial again, with the doubts that it
started with (`reopen_trial`).

Test: `late_evidence::an_empty_disk_that_first_hears_an_old_map_is_still_a_bad_one`, with the planted bug `old_map_clears_doubts`. The cost is one more catch-up in that case.
