# A session got only 57014, though its advisory locks had gone to another

Area: stalls. Kind: wrong. Outcome: fixed.

A lead of the review of `69d893fa`. It has no script. A session held one advisory lock and waited for a second, whose page was on a paused node that could not be evicted.
Its timeout gave 57014 and ReadyForQuery, another session could take the first lock, and 57P01 came half a second later.

**Cause.** A wait that can't be withdrawn in 2 s fails its transaction, which here held all the session's locks. Only 57P03 and 57P01 made the session look at them before it answered.

**Fix.** A cancel and both timeouts do too, so the answer is FATAL 57P01.

**Test.** `a_cancel_does_not_hide_the_loss_of_advisory_locks`.

**Cost.** While its node's lease has lapsed, a holder's timeout comes up to 1.5 s later.

**Not covered.** The locks are let go just before that answer is sent, while the session's client is still inside its call.
