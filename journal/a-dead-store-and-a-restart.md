# One store is dead and another restarts; and what an old disk gives away

**The problem.** Outside fault tests found three things.

1. With one store dead, restarting another stopped the cluster until an operator accepted a loss that
   had not happened. A dead store may stay dead for days, so this is not rare.
2. Two stores that started once on empty directories made their real ones look old.
3. With store 1 dead, store 0 restored from a copy and store 2 emptied, the cluster came up without 2,000
   commits, where the runbook said that it would wait.

## Who can vouch for a store that boots

Only the last option was built; the others were rejected by reasoning.

| Option | What decided |
|---|---|
| The running nodes say how far they had heard the store's journal | Only all of them together can, dead ones included, and they know nothing of Raft |
| A counter in shared memory, which outlives the process and proves the disk unchanged | It would cover two stores that die at once, but not a reboot or a new disk; and it is state outside `--dir` |
| The survivor vouches if it has been in touch all along | It can't tell a cut from a death. Behind a cut the other two go on committing |
| **The two write the dead one off beforehand** | One more use of the boot numbers for logs and pages, and an ordinary change of voters for Raft |

We had [passed this up](store-boots.md), because a store that was written off needs both peers to come
back: a pause of A and then the death of C would stop a cluster that used to go on. What removes that cost
is to write off only a store that needs a boot anyway. A closed port shows that at once. Silence counts after 30 s.

Two traps on the way. A write-off that takes the *next* number can collide with a boot that is choosing
the same one, and then no one notices the return; so write-offs are odd and boots even. And a Raft leader that
recovers without the dead store may have sent it entries that it has forgotten, so it must not lead on in that term.

Two stores that die within about a second still wait for each other.

## Empty directories

The proof that a disk is old was "a peer knows a later boot". But a boot that never served has acknowledged
nothing. The proof now takes a later boot that was *sound*.

## The silent loss

It can't be found from the bytes: the three disks are what a power cut at the time of the copy, and
then one lost disk, would leave, and promise 6 demands that such a cluster starts. What differs is the
directory's time of birth, which no copying tool can set. So a copy is now doubtful, and is no witness for an
empty disk. Two copies alone pass, or moving a cluster would need `accept-loss`. A snapshot of a volume still goes
unnoticed, and the documents now say so.

## Epochs

A crash loop used 16 of the 2^20 epochs in 13 s. Giving epochs more of a timestamp's bits would only make the
counter run out instead (2^36 is five days at our rate), and incarnations would end soon after. So joins are rationed by name.
