# A rolling restart broke the archive

Area: backups. Kind: stop. Outcome: fixed.

The review of `69d893fa` found it, with `copies/rolling_restart_breaks_the_archive.py`. The backup began a new folder.

**Cause.** A node held the logs only from the backup's next segment on, and all could restart before that.

**Fix.** A node that joins copies its peers' holds, and vouches for those that lasted until it had. It is ready only then.

**Test.** `gaps::all_nodes_can_restart_in_turn_between_two_segments`.

**Cost.** `/ready` comes a few milliseconds later, or 2 s beside a silent peer.
