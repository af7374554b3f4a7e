# While most nodes were slow, one lost its lease or was evicted

Area: hangs. Kind: promise. Outcome: no bug.

`--seed 900239 --stack full` aims six `SlowNode` faults at four of five nodes. A node that both stuttered and was distant was evicted as "cut off from its peers",
or with `--sql` gave up on its lease.

**The cause was in the simulator.** A process that resumed read its sockets only after the link's delay, though what lay there had already travelled. That was 28 ms, and the node
ran for 15 ms at a time. So it read a link only if a new packet happened to arrive while it ran, and the trace shows it deaf to one for over a second. To evict it was right.

**The change.** Sockets are read within the network's usual latency. The faults, their times, the seed and the rules are as they were.

**Checks.** The seed passes in all three modes, and so do 40 runs of `--like 900239`. `benchmarks/run slow-majority --shape 5x1` does the same to real processes, and the unchanged
program (`0e0e9ad1`) evicts no one there.

**Wrong guesses.** That renewals took too long, and that peers took a slow change of epoch for a cut.
