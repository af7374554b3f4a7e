# `up` lost the running build's program

Area: operations. Kind: stop. Outcome: fixed.

A tester installed a new build over the old, and killed a node before the rollout. It never came back.

**Cause.** `programs/` had a symbolic link to the installed path, which now led to the new build.

**Fix.** It has a hard link, or a copy on another file system. The last four stay.

Test: cluster `up_keeps_the_members_program_when_another_is_installed_in_its_place`. Cost: room for four programs.

A tester then found that the links which release 0.6 had made were still symbolic. `up` and `rollout` now replace each with a copy from a process that still runs that build.
Test: `up_rescues_the_members_program_if_the_last_release_left_only_a_link_to_it`.
