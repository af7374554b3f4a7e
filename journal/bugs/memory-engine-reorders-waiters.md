# The tests' engine let waiters change places

Area: snapshots. Kind: promise. Outcome: no bug.

`together/row-identity.txt` hung once on `MemoryEngine`, where the second of two waiters for a row must get it second. That engine woke waiters in the order of their last
tries, which other scripts' work could change: 288 times in 600 with twenty such scripts at once. A cluster kept the order in all of 767 tries.

A waiter now lets those who asked earlier try first. To wake them in order was not enough, since one may be awake already. No script was changed.
