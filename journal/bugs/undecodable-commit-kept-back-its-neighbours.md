# A commit that could not be decoded kept back its neighbours

Area: feed. Kind: stop. Outcome: fixed.

Suspected by the review of `69d893fa`. A table had two column lists, so its commit rightly failed with 0A000. But so did good commits of the same tenth of a second, also after the slot was advanced past the bad one.

**Cause.** The decoder bound all of a chunk's tables when it opened the chunk.

**Fix.** A table's error is kept until a transaction that is sent needs it.

**Test.** `feed::decoding::a_commit_that_cannot_be_decoded_keeps_back_neither_of_its_neighbours`.

**Cost.** None.
