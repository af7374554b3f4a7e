# A node's death lost inserts into a range that had just been emptied

Area: stores. Kind: loss. Outcome: fixed.

Found by a tester. A DELETE emptied some leaves, 300 rows were inserted there, their neighbours were deleted, and one node was killed. 20 to 50 of the inserts were gone for good.

**Cause.** With lazy replay, an heir was loaded with the fences that it had before it absorbed a retired leaf. It took its own pending deletion, was pruned, and so forgot that. When it absorbed again, it took the older
pending inserts for repeats. "All commits through the horizon are installed" did not hold for keys that it had yet to absorb. Any tree was exposed, the reserved ones too.

**Fix.** While a tree has pending writes, its leaves forget no deletion. It would not do to skip the check for repeats as the heir absorbs: after a second death, an eager replay meets the same pruned heir.
Deleted keys stay in memory until the drain ends. Lazy replay stays off until this has been attacked.

**Test.** `an_heir_that_was_pruned_still_takes_the_pending_writes_of_a_retired_leaf`, and the planted bug `heir_forgets_past_pending_writes`, which the simulator's rule `repeat` catches.
