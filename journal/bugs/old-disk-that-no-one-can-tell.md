# Two bad disks lose commits silently if no survivor has heard from the old one

Area: stores. Kind: loss. Outcome: left.

What is left of `stores/two_bad_disks.py`, and outside promise 6.

The three disks are then just what an earlier power cut and one lost disk would have left, from which the cluster must start. Only a witness outside it could tell.
Refusing would mean refusing to start after any power cut in which a disk died, which promise 6 covers.

So it is stated as [the limit of that promise](../../docs/guarantees.md#the-limit-of-promise-6). Test: `old_disks::two_bad_disks_pass_for_an_earlier_power_cut_if_no_survivor_has_heard_more`
in the store's tests, which also shows that either bad disk alone loses nothing.
