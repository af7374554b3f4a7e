# Two overlapping runs of a restore applied increments twice

Area: backups. Kind: loss. Outcome: fixed.

`backups/two_restores_add_twice.py`. The second run compared only a part of its goal with the stored one, and went on with its own, which is cut into other turns.

A run now writes only if the stored goal is its own in every field. Otherwise it starts over with the stored one. One that is overtaken while it writes pages no longer
takes the other's commits for a sign that the cluster has been used. This release cuts turns differently, so it refuses to go on with a restore that an earlier one began.

Test: `archives::two_runs_of_a_restore_add_once`, seen to fail with a balance of 150.
