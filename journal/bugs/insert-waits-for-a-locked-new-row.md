# An INSERT waits for a mere lock on a row that a large transaction has just inserted

Area: large-transactions. Kind: promise. Outcome: left.

What is left of [spilled-locks-are-too-strong](spilled-locks-are-too-strong.md). The page's owner turns an insert away at once if the key has a row
that is only locked. It can't tell whether an intent without a base is a row, and the sweep passes over a locked one. So the insert waits, and
then gets the right answer. The cure is a new answer from the owner, and so a new format of messages.

`tests/known-issues/large-transactions/insert_waits_for_a_locked_new_row.py` shows it.
