# A sound node stayed on probation

Area: stalls. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/sound_node_stays_on_probation.py`). A node that was restarted twice never got back in, beside a demoted
node that stalled or a second process of its name.

**Cause.** Both broke its run of applications, and each break counted as its own failure.

**Fix.** A demoted member's answer to a probe counts for the usual 2 s. A trial belongs to the first process that applies, and another neither breaks
it nor keeps it going.

**Test.** `on_probation_only_a_demoted_member_may_stall` and `two_processes_of_one_name_do_not_keep_each_other_out`.

**Cost.** None.
