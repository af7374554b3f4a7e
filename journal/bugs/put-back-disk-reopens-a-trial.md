# A disk that was put back stopped its store for an earlier, harmless start

Area: stores. Kind: stop. Outcome: fixed.

Found by the stores' storm at seed 244, in the change that [lets successors keep trials](successor-forgets-its-sources.md). It was in no release. The store waited for an operator, though only one disk had been bad at a time.

**Cause.** A kept trial was handed to a peer whose disk had the count that the trial names, also in a later process. That disk may have been put back since.

**Fix.** Only the process that is named gets it.

Test: the store's `random::a_disk_that_is_put_back_later_is_not_held_against_an_earlier_trial`.
