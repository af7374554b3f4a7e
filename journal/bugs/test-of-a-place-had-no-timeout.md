# A backup could wait a day for a silent bucket at its start

Area: backups. Kind: stop. Outcome: fixed.

Found by a reading of the fixes. No release had the bug.

**Cause.** The write that tests whether a place heeds `If-None-Match` had no time limit of its own.

**Fix.** It has the limit and the retries of every other write.

**Test.** `a_place_that_never_answers_the_test_of_its_conditions_is_given_up`.

**Cost.** None.
