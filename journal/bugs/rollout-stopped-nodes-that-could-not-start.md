# A rollout stopped all nodes, though none could start again

Area: operations. Kind: stop. Outcome: fixed.

A tester renewed a certificate without its key. The nodes went on with the earlier one, and `tidepool status` showed no problem. A rollout then replaced all at once, and none started.

**Cause.** A rollout asked only whether each process had the program.

**Fix.** Each process now runs the new program with its own command line and `--check-files`, which reads the flags, the secret, the certificates and a store's key. That is asked at the start, and again just before the nodes stop.
Release 0.6 lacks the flag, so on the way back it judges the command line and the running program reads the files. The status names a node whose last reload failed.

**What is left.** Processes of 0.6 don't rehearse, so the changelog has a step for the rollout from there. The answer to `Expect` gained a field at its end.

Test: `rotation::a_rollout_touches_nothing_unless_every_process_could_start_again`.
