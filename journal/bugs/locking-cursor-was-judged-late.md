# A cursor FOR UPDATE met READ ONLY at its first FETCH

Area: statements. Kind: promise. Outcome: fixed.

A test of the fix that put the check for READ ONLY in one place found it, with `statements/locking_cursor_is_judged_at_its_first_fetch.py`. It was in no release.

**Cause.** A plan was admitted at its first row, and a cursor begins earlier.

**Fix.** It is admitted at whichever comes first.

**Test.** The scenario `locking-cursors.txt`.

**Cost.** None.
