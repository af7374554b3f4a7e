# A long `--checkpoint-seconds` stopped commits

Area: stalls. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/long_checkpoint_lag_stops_commits.py`). After each 64 MiB of log, commits waited 30 s and got 57P03.

**Cause.** A long log brought the pages' turns forward only to an eighth of the lag.

**Fix.** It brings them to half a second at most, which is what the default had.

**Test.** `a_long_log_does_not_wait_for_a_long_lag`.

**Cost.** None.
