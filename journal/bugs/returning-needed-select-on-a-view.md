# RETURNING of a constant needed SELECT on a view with an INSTEAD OF trigger

Area: access. Kind: promise. Outcome: fixed.

A lead of the review of `69d893fa`. `INSERT INTO v ... RETURNING 1` gave 42501.

**Cause.** The privilege was asked for the clause, and not for the columns that it reads.

**Fix.** The old and the returned row are unreadable without it, as a table's columns are.

**Cost.** None.

**Test.** The scenario `returning-from-triggers.txt`.
