# A node was demoted for its own exports

Area: stalls. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/node_is_demoted_for_its_own_exports.py`). Eight COPY TO filled a node's link, and its clients were
disconnected.

**Cause.** Heartbeats queued behind the results, and only bulk between two nodes was excused.

**Fix.** A node counts large writes to clients whose earlier bytes are still queued in the network. From about 2 MB a second it says so with its
renewals, and its delay and losses then count neither way.

**Test.** `a_node_is_not_judged_while_its_own_results_fill_its_link` has the verdict. Only the script has the measurement, which needs a shaped link.

**Cost.** A system call for each write of 16 KiB or more. A node that really is slow is not demoted while it exports that much over a queued or
distant path.

**Not covered.** A link that clients fill inwards, with COPY FROM.
