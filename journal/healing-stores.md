# Stores that heal, and disks that may be old: the models

**Problem.** A dead store is never replaced, so a second death in its group stops the bank while healthy stores stand by. And with two bad disks of three, an old one
can't be told from a power cut. Both touch the data that can't be replaced, so the protocols were modelled first
(`healing.rs`, `witnesses.rs` and `voters.rs` in `crates/testing/models/src`). See [what was built](slices.md), and the [witnesses](witnesses.md). Booting on the nodes' word was not.

## Handing over a seat

A slice is a group of three seats. Healing, removal and rebalancing are one operation: another store takes a seat, by [today's boot](store-boots.md) on an empty disk.

1. The control plane gives the successor a *generation*, never the same twice, which is the high part of its boot numbers.
   Without it the former holder, restarting, can take the successor's number, and two stores count as one seat.
2. The successor may copy ahead for as long as it likes, unannounced. That can be called off for nothing, and proves nothing: it must compare again with each peer after that peer has synced its number.
3. **A booting store heeds boot numbers as a client does.** When it hears that a peer's seat has a later holder, what it copied from the former one no longer counts.
   Today's boot needs no such rule, since a seat has one address.
4. **It copies only from a sound peer:** one that has caught up in its present generation.
5. Calling off after the announcement is giving the seat back with yet another generation. **The returned holder is unsound until it has caught up,** though its disk is intact, because its successor may have acknowledged writes meanwhile.
6. A former holder frees its copy once a later holder serves.

No step reads the control plane's map. If a boot number is stored with its holder's address, a cold start can find the holders from the stores' own journals.

The first guess was that safety needs the control plane to move one seat of a slice at a time. It does not: the model moves two at any moments, and rules 3 to 5 keep it safe. That matters, since the control plane's own disks may forget.
But two successors that are both announced wait for each other for good, and giving their seats back leaves both unsound. **So move one at a time for the sake of progress,** and announce the next only when the last serves.

## Witnesses

A store tells a witness its count of synced batches. At boot, a higher count at the witness sets *has lost data*, as a peer's does today. With two bad disks, the model then loses only what came after the last report, and it shows that this much can be lost.

A witness can't allow anything. Its count lags, so a disk that matches it may still lack an acknowledged write: 6 steps.

## Booting without a peer that was not written off

Two stores stop and one returns. It may go on with the third alone if its disk has every batch of its own that any node has counted.

- **Every** node of the view must say so.
- A node that gives its word must stop counting that store's earlier boot, since an acknowledgment may still be on its way.
- A dead node can't be asked, and its word is still needed. It is excused once the third store has finished a comparison with both peers that began after its fence. So each store must keep, durably, the newest fence that such a comparison has covered.

The model has one boot. In the code a count must be compared together with its boot number, since a disk that went back counts the same numbers again.

## Five voters

The proposal was that a voter which boots need only hear three of the other four. **That is unsafe.** The one that it does not hear may be a candidate that holds its forgotten vote, and
it votes again in that term: two leaders, in 10 steps. A leader that holds its forgotten acknowledgment is the same case. With three voters it hears both others, which is why today's rule is right.

| Option | Verdict |
|---|---|
| Hear all other voters, and have the leader take dead ones out of the configuration, as today | Safe, and needs no change to openraft. A restart waits if another voter died just before |
| Hear three, with boot numbers in votes and acknowledgments | Safe in the model. openraft counts the votes, so its transport would have to fail a round in which a number rose |
| Hear three, and nothing else | Two leaders |

The first is the one to build: the stores of a slice wait in the same case anyway.
