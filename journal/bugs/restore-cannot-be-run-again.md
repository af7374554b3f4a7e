# A restore that was killed at its end said that the cluster had been used

Area: backups. Kind: promise. Outcome: fixed.

Listed without a script. The last commit forgot the goal, so a second run could not tell its own work from a used cluster.

The goal is now kept. The same command succeeds until one run has printed its success, and after that it says from which backup the cluster was restored.

The report that an interrupted restore "may say that a file is missing" was not reproduced. By the code it does so if `--keep` has deleted the base that it began with, whose pages it has written. It can't go
on then, and now says that, where it advised running it again.

Test: `archives::a_restore_that_could_not_say_that_it_is_done_says_so_when_run_again`, seen to fail.
