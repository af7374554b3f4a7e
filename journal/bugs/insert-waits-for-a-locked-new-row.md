# An INSERT waits for a mere lock on a row that a large transaction has just inserted

Area: large-transactions. Kind: promise. Outcome: fixed.

What is left of [spilled-locks-are-too-strong](spilled-locks-are-too-strong.md). The page's owner turns an insert away at once if the key has a row
that is only locked. It can't tell whether an intent without a base is a row, and the sweep passes over a locked one. So the insert waits, and
then gets the right answer.

**Fix.** The owner now turns the insert away from such an intent too. The insert then reads the row, and waits after all if there is none.

Test: `racing/spilled-lock-again.txt`. Cost: one more round trip for a duplicate of a row that is locked.
