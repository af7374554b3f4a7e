# Two bad disks lose commits silently if no survivor has heard from the old one

Area: stores. Kind: loss. Outcome: left.

What is left of `stores/two_bad_disks.py`, and outside promise 6. `tests/known-issues/stores/old_disk_that_no_one_can_tell.py` shows it.

The three disks are then just what an earlier power cut and one lost disk would have left, from which the cluster must start. Only a witness outside it could tell.
