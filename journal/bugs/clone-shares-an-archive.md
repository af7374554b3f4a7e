# A restore gave a clone's data for the original's

Area: backups. Kind: loss. Outcome: left.

Newly found, beside [two clusters in one archive](two-clusters-in-one-archive.md). `tests/known-issues/backups/clone_shares_an_archive.py` shows it.

**Cause.** A cluster's id is on its stores' disks, so a cluster that is started on copies has it too. Both may write to one place, and the series with
the later timestamps passes for the latest. The other series is still there.

**Why it is left.** Copied disks can't be told from a cluster that was moved. A series would have to name its cluster's history, such as a random
number for each epoch, so that a fork shows. That is a new stored form in the control plane.
