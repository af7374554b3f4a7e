# Every change of members emptied the busy sequences

Area: stalls. Kind: promise. Outcome: fixed.

A tester found the dips on 24 nodes. A join closed the cluster for 0.14 s, and cost over half a second's transfers.

**Cause.** The dispenser ended with its epoch. All transfers then found it empty together, and waited for stocks that began again at 32 values. The ids also jumped over the leaves that had been split ahead, so the next second's inserts met at one leaf.

**Fix** (`dispenser.rs`, `recovery/membership.rs`). The last coordinator sends its busy supplies to the next, ahead of the epoch's first barrier. Only its own death loses them, or a site's takeover, which replaces the sequences' rows.
A value that is given back could have been sent again in the next epoch, and now be handed out twice, so that call is never repeated. It costs one message for each epoch.

Tests: the scenarios in `stocks.rs`. [The measurements](../changes-of-members-at-the-peak.md).
