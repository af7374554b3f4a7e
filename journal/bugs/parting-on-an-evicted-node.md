# A transaction that waited for its releases on an evicted node could wait for ever

Area: snapshots. Kind: stop. Outcome: fixed.

Newly found, by the simulator, in the fix for `snapshots/lock_outlives_its_transaction.py` and before any release had it. A transaction
asked to let go just after its shard had been abandoned, which then heard no answer and had no tick. It is now answered at once. The same
runs showed that this reply was not held to the lease, as every other but "committed" is. It now is.

Tests: the simulator's rules `lease` and `waits`, under `--sql`. Seeds 0, 4 and 6 failed the first.
