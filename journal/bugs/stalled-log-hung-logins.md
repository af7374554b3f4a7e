# A standard error that no one read hung every login

Area: hangs. Kind: stop. Outcome: fixed.

Listed without a script. Each thread wrote its own lines, and blocked when the pipe was full. A
thread of its own now writes. The others wait for it, so that a crash loses no line, but for at most 200 ms.
After that 16 MiB of lines are kept, and the rest dropped and counted.

Test: `cluster/shortages.rs::a_log_that_no_one_reads_holds_up_no_login`. It failed against `01ec486`.
