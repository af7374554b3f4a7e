# The loser of a race got 40001 at a later statement

Area: locks. Kind: promise. Outcome: fixed.

A tester let five workers claim one job. A loser later updated another job by a unique key, and got 40001.

**Cause.** A wait that is turned away was remembered until its key was locked, which a statement whose row no longer matches never does.

**Fix.** A statement's waits end with it, and come back only for its second run.

**Test.** `one_that_has_left_with_the_crowd_is_not_judged_by_that_wait_later`. It costs nothing.
