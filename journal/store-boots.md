# A store that boots: what it must do before it answers

**The problem.** A store can't tell that its disk was put back in time. Copying from its peers at
boot is the obvious cure, and it has a hole: an acknowledgment from before the boot can be counted
together with one that a peer gives after the copying. The scenario
`a_boot_voids_acknowledgments_that_have_not_made_a_quorum` plays it out.

**Options.** Only the last was built; the others were rejected by reasoning.

- *Drop a store's acknowledgments when its connection breaks.* The node may hear of the break after
  it hears from the second store.
- *A random id for each boot, and count two acknowledgments only if they agree on the ids.* A late
  announcement of an old boot would overwrite a newer one. Ids must be ordered.
- *Let the control plane number the boots.* It runs on the same disks, so the two would have to
  recover in step. The data path now needs nothing from it.
- *Crash vectors:* numbers learnt from both peers, synced there, and repeated in every reply. Three
  small integers a frame.

**A gain that was passed up.** If A is dead and B reboots, B waits for A, though C may well have
everything. B and C could record beforehand that A is out, and then B would need only C. But A could
then not return without C's consent, so a pause of A followed by the death of C would stop a cluster
that now goes on. We kept the simple rule, until [later](a-dead-store-and-a-restart.md).

**What fell out of it.** Since every boot copies from both peers, a torn tail need not be told from
a damaged one, and an empty store needs no special case: it is a store whose peers know a higher boot
number than it does.

**A wrong first idea:** to treat any failed checksum like a boot, with the whole store abstaining.
It is one mechanism fewer. But damage tends to surface when a store is read from end to end, which is
while another is being rebuilt, and that would have stopped the cluster for an operator with a good
copy at hand. So a payload is lost alone, and the store remembers its version.

**Can the tests fail?** Ten bugs were planted, one at a time.

| Planted | Caught by |
|---|---|
| boots void nothing | a scenario; the short races |
| reads don't fence | a scenario |
| reply before the sync | a scenario; storm 1 |
| copy from one peer only | three scenarios; storm 0 |
| no write-back on a read | a scenario; storm 12 |
| a damaged page is "absent" | a scenario |
| the doubtful tail is not copied | four scenarios; storm 17 |
| a sealer ignores an accepted end | at first nothing; now the short races |
| fences and drops are not repeated before a segment goes | at first nothing; now a scenario |
| a store accepts below its promise | nothing: no sealer counts such a vote, so it is harmless |

The long storms were weaker than expected. They missed the first bug and the eighth in 48 seeds: the
windows are a few milliseconds, and background copying removes the doubt before anyone looks. That is
why `races.rs` exists. 2,100 further storms passed. The scenarios found one real bug: a damaged
segment that was still being written was never cleaned on an idle store.
