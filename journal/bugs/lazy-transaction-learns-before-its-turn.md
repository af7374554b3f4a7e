# A lazy transaction kept what it had learnt before its turn

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester found three ways past the mutex of a lazy increment. `INSERT ... WHERE NOT EXISTS` looked at another key, so "paid" and "cancelled" both committed. A savepoint kept an early answer. And a function or a partition was used as it was before the holder's DDL.

**Cause.** An early answer was allowed because its lock keeps it true, but locks could be given up without a turn. Definitions were not checked at all.

**Fix.** To give up a lock takes the turns, unless its answer was never used. Nothing goes ahead under a savepoint, since the rollback after a timeout can't wait. A guarded insert assumes nothing while a turn is lacking.
The catalog is compared at each turn, since its version would not outlast a recovery. To compare only its stamp was too coarse: DDL on any table that the thread had used gave 40001, which the interleavings caught. An error takes the turns before the client hears it.

**Tests.** `lazy_turns` in the cluster tests.

**Cost.** Under a savepoint, only the first increment is lazy. DDL on anything but a table that it has not used may give 40001 to transactions that are ahead of their turns.
