# A holder that was answered at a Flush heard late of its lost lock

Area: stalls. Kind: promise. Outcome: fixed.

Found by the test of `7ffefd9b` (`stalls/holder_of_an_advisory_lock_still_hears_late.py`). Two connected sessions held one advisory lock for over 3 s.

**Cause.** The supervisor learned of a holder only at ReadyForQuery, but a Flush or a notice tells the client sooner.

**Fix.** Every session is listed at its login. When it takes a lock, it notes the incarnation that gave it, where the supervisor can see that.

**Test.** `the_holder_of_an_advisory_lock_is_cut_off_though_its_thread_is_in_a_long_function` has a second holder that sends no Sync.

**Cost.** Three small allocations for each connection.
