# A join during a recovery let it read prepared transactions that were half replayed

Area: hangs. Kind: stop. Outcome: fixed.

Found by the simulator (`--seed 211 --stack full --sql --shortcuts random`). After the replay, one shard reads the records of prepared transactions. A join at that moment starts the replay again, and the reading went on beside it.
It found a heading without its pieces, and the node panicked. With both, it could have locked the rows of a transaction that had ended.

**Fix.** A reading that meets a new epoch is thrown away, and made again after that epoch's replay.

**Test.** That seed, which failed without the fix and passed with it. It is among the first seeds with random shortcuts, but its course changes with the list of switches.
