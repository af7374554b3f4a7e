# `up` lost the running build's program

Area: operations. Kind: stop. Outcome: fixed.

A tester installed a new build over the old, and killed a node before the rollout. It never came back.

**Cause.** `programs/` had a symbolic link to the installed path, which now led to the new build.

**Fix.** It has a hard link, or a copy on another file system. The last four stay.

Test: cluster `up_keeps_the_members_program_when_another_is_installed_in_its_place`. Cost: room for four programs. A link that release 0.6 has made is still symbolic.
