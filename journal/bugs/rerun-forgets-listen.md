# A transaction that ran again forgot its LISTEN

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/rerun_forgets_listen.py`.

**Cause.** LISTEN begins no engine transaction, so a rerun point could be taken after it. Running again then discarded it.

**Fix.** No rerun point of either kind is taken while a LISTEN, UNLISTEN or NOTIFY awaits its commit. All else that running again discards
needs an engine transaction or a portal, and so was covered.

**Test.** `alone/wrong-guesses.txt`, which PostgreSQL plays too, and which failed before.
