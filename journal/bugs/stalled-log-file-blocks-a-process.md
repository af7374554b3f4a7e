# A log file on a stalled disk blocks its process

Area: hangs. Kind: stop. Outcome: left.

Known from the code, and not reproduced. The [thread that writes the log](stalled-log-hung-logins.md) is not used if standard error
is a regular file, so whoever logs a line waits for that disk. A test would need a file system that stalls, so the README has it under Limits.
