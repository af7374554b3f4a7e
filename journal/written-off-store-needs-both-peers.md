# Why a store that was written off needs both peers

**The problem.** C is silent for over 5 s, so A and B write it off. B dies, and C is back. A and C hold everything, yet wait for B or for `accept-loss --without B` (`stores/paused_store_then_a_death.py`).

The review blamed C's distrust of its own disk. That is not what holds it: C waits to *announce* itself, because B's disk says that B stands in for C. Take two histories that agree up to a moment t, just after the write-off.

1. C stays away. The power fails at t, and A and B start again, A perhaps on an empty disk. The manual promises that they serve, on B's word.
2. B stops at t. C is back, and commits with A. C goes silent, A's disk is lost or put back to t, and A and B start again.

A and B see the same bytes in both. So they serve in the second too, without commits that were acknowledged, after one bad disk. Promise 6 forbids that, so C must not commit in the second, or else the first must wait.

| Option | What decided |
|---|---|
| A store that never restarted announces itself to one peer | Loses commits as above |
| B's word counts only while B has not restarted | Every cold start beside a dead store waits. And B may be only cut off |
| Write off only stores whose port is closed | A machine that is gone closes no port, so no peer of one could restart |
| Write off no store whose machine still accepts calls | Helps a pause but no cut, and then no peer of a hung store can restart |
| **Wait, and name the step** | `accept-loss --without B` loses nothing here. It is the operator's promise that B's word is never used |

No fix was built. With three stores none exists that keeps both other promises. With more, stores outside the slice could record C's return, if every boot that leaves a peer out asked them. That has [since been built](the-stores-register.md).

## A second try

The store's `write_off::a_written_off_store_that_returned_by_one_peer_would_lose_commits_to_one_bad_disk` runs both histories. The second loses its acknowledged entry to one wiped disk.
The root is that the quorums {A, B} and {A, C} share only A, whose disk may be the bad one. So one of them must be barred, and that is chosen before anyone knows which store fails next.

| Option | What decided |
|---|---|
| B keeps its word in memory while C's machine accepts calls, and C returns once B's port is closed | A firewall's refusal looks like a closed port, and B's word would then be used. Safety would rest on a guess |
| The same, on the word of a watcher like a node's | It helps only a pause followed by a kill, and no cut or lost machine. A power cut beside a hung store would wait instead |
| B's word lapses unless A renews it | A is down just when the word is needed |
| The nodes remember C's return | They keep nothing through a power cut |
| The control plane remembers it | Its voters are A and B by then, for the same reason |
