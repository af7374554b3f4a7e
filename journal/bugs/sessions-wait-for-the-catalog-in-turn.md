# Sessions waited out the bound for the catalog one after another

Area: stalls. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/sessions_wait_for_the_catalog_in_turn.py`). With the catalog unreadable, five statements failed after 30,
60, 90 s and so on.

**Cause.** Each waiter for the mutex began a load of its own, with a fresh bound.

**Fix.** `Turns` is a mutex whose waiters fail with a holder that got no answer, and watch their interrupts. The thread's catalog, the node's, the
blocks of sequences and the inbox of notifications use it.

**Test.** `waiters_share_only_a_lack_of_answers_and_a_latecomer_tries_again`.

**Cost.** A late waiter may fail before its own 30 s are over.
