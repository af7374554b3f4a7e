# `pg_locks` showed an advisory lock that only a discarded run had taken

Area: fast-paths. Kind: promise. Outcome: fixed.

Found while making each part of a session restore itself. The lock was released, but was listed until the transaction ended.

**Cause.** The hand-written list of what a rerun puts back did not have the advisory locks.

**Fix.** They are among the session's restored parts.

**Test.** `a_second_run_does_not_show_the_advisory_lock_of_the_first` in `cluster/reruns.rs`, seen to fail.

**Cost.** None.
