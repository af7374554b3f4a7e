# A lazy increment was committed to the row that had taken its key

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester booked a credit, and had the row's holder delete or renumber the row and put another under its key. That one got the money.

**Cause.** A turn was judged on whatever row had the key.

**Fix.** A booking notes when it was made, and keeps the marks since then. Its turn asks only for the row of that moment, as a waiter does after an eviction. An owner also refuses when it can't tell, so the transaction then takes the row and reads the marks itself.

**Test.** `a_booking_is_not_committed_to_another_row_under_its_key`.

**Cost.** No message on the usual way. An open booking holds pruning back, as a snapshot does.
