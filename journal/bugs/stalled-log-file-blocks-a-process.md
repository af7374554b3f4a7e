# A log file on a stalled disk blocked its process

Area: hangs. Kind: stop. Outcome: fixed.

The [thread that writes the log](stalled-log-hung-logins.md) was not used if standard error was a regular file, so whoever logged a line
waited for that disk. Now it always is. Each line costs two more wakings of a thread.

Test: `a_log_file_is_written_by_a_thread_that_does_nothing_else` in `cluster/shortages.rs`. No file can be made to stall without
privileges, so it checks who writes. The test beside it shows, with a pipe, that this thread's stall holds up no one.
