# The files of an abandoned step-down still counted

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. A site stepped down, was opened without its repository, and paired anew. `promote` at the standby then dropped all later commits without consent, and the next switchover brought the old slots.

**Cause.** The site went on in the same term. `promote` looked only at the end of its own series, and the file of slots was never replaced.

**Fix.** Pairing anew after a handover claims the next term. A handover counts only if no series begins after it. The file of slots is replaced unless the cluster has stored that it has sent these very ones. The last two also cover what 0.6 has left.

**Test.** Those in `two_writers` with `abandoned` in their names; the safeguard `NewTerm` of the model.

**Cost.** `promote` lists the repository's top folder once more, and reads the slots twice.
