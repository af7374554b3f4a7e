# A store whose disk hung was shown as serving

Area: stores. Kind: promise. Outcome: fixed.

Listed without a script. A lane's status is published by its own thread, which was the one that hung, or knew nothing of its writer. A status that is 2 s old, or a write that has taken as long, now counts as a stall, so the store is not ready and is no spare.

Test: `a_store_whose_disk_hangs_says_so`, which puts a pipe where the next segment goes. It fails on `01ec486`.
