# Ids repeated and times went back across a change of sites

Area: backups. Kind: wrong. Outcome: fixed.

Found by a tester. A cluster that was restored to a moment between two takeovers said `committed` of a payment that it lacked. A failover skipped a sequence out of its column, or too little without a word. `clock_timestamp()` went back at a switchover.

**Cause.** Each takeover made the same skip of transaction ids as a restore. A sequence's skip knew only its own bounds. The latest time was in no segment.

**Fix.** A switchover loses no id, and so skips none. A copy skips once more for each term of its repository. A sequence keeps within the columns that own or use it, and `promote` names each one that could not skip enough. The latest time travels with the slots.

A short sequence can still repeat ids: no one knows how many the lost site drew. A failover does not carry the time.

**Test.** `failovers`.

**Cost.** None.
