# A twin passed for a row that had moved

Area: fast-paths. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `locks/known_waiter_takes_a_twin.py`: a waiting UPDATE by a unique key changed another row, which was alike and had moved too.

**Cause.** Every move left the mark `ARRIVED`, also that of a row which had only just been given the unique key.

**Fix.** A move leaves it only if the row has all the unique keys that it had before its transaction. The waiter also requires that its own row left in the same commit, and had given up no key before.
Two rows can't both have had the key then. Marks keep only their last time, so this [could still be misled](twin-moves-in-a-later-commit.md) if a twin takes over both keys of the row and then moves again, in several commits within one wait.

**Test.** `a_twin_that_moves_too_does_not_pass_for_the_awaited_row` in the cluster tests.

**Cost.** 40001 in place of a second run, if a row gets another primary key along with another unique key, or moves in two commits during one wait.
