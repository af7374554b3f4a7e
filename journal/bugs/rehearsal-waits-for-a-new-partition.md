# A rehearsal of a cutover never ended beside a new partition

Area: moving. Kind: stop. Outcome: fixed.

Found while mending [a second VACUUM FULL](second-vacuum-full-ends-the-import.md). With no import running, `--follow --cut-over --dry-run` said nothing, and dumped the source's schema again and again.

**Cause.** A new partition starts a new attempt, which takes it in. A dry run takes nothing in.

**Fix.** A dry run waits only while another run holds the import's lock, and says so each second. Otherwise it fails, and names the next step.

**Test.** `a_rehearsal_does_not_wait_for_a_partition_that_no_one_takes_in`, in `cluster/import_chores.rs`.

**Cost.** None.
