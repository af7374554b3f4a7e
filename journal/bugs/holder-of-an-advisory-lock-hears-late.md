# The holder of a lost advisory lock heard of it late

Area: stalls. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/holder_of_an_advisory_lock_hears_late.py`). It was still connected 6 to 8 s after another session had got
the lock.

**Cause.** Its sentry runs on its own thread, where a neighbour was in one long function.

**Fix.** After 0.56 s without a lease, the supervisor's thread interrupts all holders, and shuts the sockets of those whose thread is held up.

**Test.** `the_holder_of_an_advisory_lock_is_cut_off_though_its_thread_is_in_a_long_function`.

**Cost.** A second descriptor for each session while it holds such a lock. On a held-up thread the client sees its connection end, and no 57P01.
