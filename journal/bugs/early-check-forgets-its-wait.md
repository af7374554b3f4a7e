# A foreign key's check accepted another parent, if the child had a trigger

Area: fast-paths. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `locks/child_with_a_trigger_accepts_another_parent.py`: a payment that had waited for a deleted account went to the new one under its key.

**Cause.** Checks are tried early before a trigger, and a failure is put off, since a later write may mend it. The second try knew nothing of the wait.

**Fix.** A failure is put off only if it is still there when the checks are repeated at once. One that has gone with no write in between is final.
If an earlier check of the same batch fails and is then mended, the later ones count as made after the wait.
That guess was wrong, and [has been replaced](early-check-refuses-a-new-parent.md).

**Test.** The scenario `together/replaced-parents-and-triggers.txt`. **Cost.** A batch of checks that fails early is made once more.
