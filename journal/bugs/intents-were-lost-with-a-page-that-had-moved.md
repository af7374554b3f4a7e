# Intents were lost with a page that had moved

Area: large-transactions. Kind: loss. Outcome: fixed.

A survivor skips the replay of a write whose owner still vouches for it, and an owner lists a page that left it dirty only until the page's newest
change is saved. `Action::Intend` did not count as such a change. So a page that left with nothing unsaved but intents was dropped from the list in
the next round. If its new owner then died, the intents were not replayed, and their transaction committed without them. No release had this.
The newest change is now noted where any action reports one, not in a list of actions.

The simulator found it (`--seed 23 --stack full --spills` on b7cf536e, `[atomic]`).

Test: `intents::intents_that_left_unsaved_with_their_page_are_replayed`, which lost a row without the fix.
