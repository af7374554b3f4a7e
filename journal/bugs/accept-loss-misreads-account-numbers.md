# `go-back --accept-loss` set a sequence to an account number

Area: moving. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `moving/accept_loss_misreads_account_numbers.py`.
Account 4000000003 was followed by 8000000004, or the command failed with PostgreSQL closed.

**Cause.** Any column whose default mentioned the sequence was taken to hold its values.

**Fix.** Only an identity or a bare `nextval` counts. A sequence that has other uses or none, that cycles, or whose column is out of its bounds is named.

**Test.** `cluster/way_back.rs::without_tidepool_no_sequence_is_guessed`.

**Cost.** A sequence that a column only owns is now left to the operator.
