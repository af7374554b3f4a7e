# A connection that arrived as a rollout began got 57P03 in place of waiting

Area: operations. Kind: stop. Outcome: fixed.

A tester's script showed it once, behind HAProxy on a busy machine. With clients that send their first packet 30 ms after they connect, six rollouts refused 24.

**Cause.** A node shut its door and began to refuse logins in the same moment, so whoever was already through the door was refused. And the nodes did that at different moments, since each first
ran the next program with `--help`, to guess whether it was release 0.6. A client that one node had sent away could so get through another's door just in time to be refused again.

**Fix.** A node shuts its door, and serves on for one lease. By then every other has heard the news or stopped serving. `--version`, which a node had already asked for, now names the program's format, so nothing is run at that moment.

Test: cluster `a_client_that_was_let_in_just_before_a_rollout_may_still_log_in`. The same six rollouts refused none.
Cost: new connections wait 250 ms longer, while those that are open are served. One that takes longer than that over its login is still sent away, like an open one.
