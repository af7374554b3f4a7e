# Judging a start again, however much later

**The problem.** A witness that came late [was not heard](bugs/late-witness-goes-unheard.md), and one that had once been away [was not awaited](bugs/witness-that-was-away-not-awaited.md).

| Option | What decided |
|---|---|
| Always wait for every member | Each power cut beside a dead store would need an operator, against the manual |
| Wait for every member if a peer has lost data | Two stores that restart beside a third that serves would wait too |
| **The same, unless some peer serves** | It takes a dead store, a cold start and a lost disk together. A narrower rule was tried, and [lost commits](bugs/cold-start-serves-before-its-witness.md) |
| Have the witness speak before it listens | It may reach the old store last, or restart first |
| Pass every run's end around among all stores | Each message would grow with stores times runs |
| **Keep the ends of a store's last twelve runs, and tell only that store** | At most 15 counts in a message. A store tells only four of its own, so new runs can't push out the forgotten ones at first contact |

**Which start was the bad one.** A saved trial has the count that its process found, and the run that it counted under. A count refutes it if it is higher than the one found, and belongs to another run that is no later.
Blaming every start with a lower count was the first thought. But then one rollback, long after another store's lost disk was mended, would stop a sound cluster.
A trial whose process never served is dropped for the same reason: a snapshot of that moment may be put back much later.

**What is left.** Two disks that were both put back, beside a witness that they take for dead, are bit for bit a plain power cut. They serve until it is back. The verdict needs the old store to run on that disk still,
to have a seat, and to have had fewer than 16 cold starts since.
