# An operator who takes the status at its word

**The problem.** Two losses passed every storm, since no storm ran `accept-loss` or had two bad disks. The status's claims were worked out in the server, which the stores' tests can't run.

**What was built.** The margin and the risk of giving stores up are now in `store/src/outlook.rs`, which the status and three seeded drills share (`tests/stores/operator.rs`). They use the storms' writers and checks.
Each starts a handover in one of eight shapes, with and without zones.

| Drill | Planted bug that it catches | What it found in 700 seeds |
|---|---|---|
| Lose a store as soon as one can be lost | [A successor that boots counts](bugs/status-counts-a-successor-that-boots.md), at seed 2 | Nothing more |
| Give a store up if that loses nothing | [The former holder is skipped](bugs/accept-loss-skips-the-former-holder.md) | [Two false claims](bugs/status-overlooks-a-known-loss.md), in 4 seeds |
| Two bad disks, started in any order | [Witnesses are not awaited](bugs/witnesses-come-too-late.md), at seed 5 | Nothing |

A handover lasts a few steps, so the faults are aimed at its parties just when a seat changes hands. The voters' part of the margin, and the words of the advice, are tested only on real clusters.

## Seed 580

The simulator once left the control plane without a leader. A voter that the last change leaves out may have the longest log while the others still need its vote, so it must be able to stand until that change is committed.
openraft 0.10.2 lets it (`is_campaigner_in_effective_or_committed`), and our leader never proposes a list without itself. Only the simulator's stand-in did neither. It now does the first.

## Grants that name the last committed revision

[That change](leases-beside-slow-disks.md) was read again for safety. Every use of a lease asks only whether the node is still a member, and nothing outside the control plane waits a lease's length for a state to spread.
A voter still grants by its whole log, and waits its grants out before it acknowledges an eviction. No flaw was found.
