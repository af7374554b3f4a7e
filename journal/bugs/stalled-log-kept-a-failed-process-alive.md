# A process that had failed could not end while its log was stalled

Area: stalls. Kind: stop. Outcome: fixed.

Read in the code by the review of `69d893fa` (K54). It has no script.

**Cause.** The last error and a panic's report went straight to standard error, past [the thread that writes the log](stalled-log-hung-logins.md).

**Fix.** Both go through that thread, and wait 2 s at most.

**Test.** `a_log_that_no_one_reads_does_not_keep_a_failed_process_alive`. A panic takes the same way, and has no test of its own.

**Cost.** If the stall lasts longer, the reason for the exit is lost.
