# Two nodes were evicted on separate machines, with no fault injected

Area: stores. Kind: stop. Outcome: no bug.

Listed without a script, from `docs/scaling.md`: one during a load of accounts, and one between runs. Their logs were not kept, and separate machines could not be had again. **It was not reproduced, and the cause is unknown.**

Loading 1.5 million accounts into four nodes and then resting evicted no one, on four cores of a machine with a load of 70. Any stall of 1.3 s, of a machine or its network, evicts a node by design, and one machine of that very cluster had two. Nothing was lost.

One bug that could have done it has been found since: [a busy thread made no links](busy-thread-makes-no-links.md), so a broken connection during a long step of a load stayed broken. Should it happen again, the leading store's log says which of its four reasons it had.
