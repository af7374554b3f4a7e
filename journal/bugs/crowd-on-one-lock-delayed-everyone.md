# Thousands of holders and waiters on one key delayed all commits

Area: hangs. Kind: stop. Outcome: fixed.

Listed without a script. Each round reported every pair of a waiter and a holder. Beyond 1,024 pairs on a key, only
the first waiter of a kind now names the holders, and later ones name that waiter. They are behind it in the queue, so
every deadlock is still a cycle, and their waits are younger, so it is not made the victim for them.

Test: `cluster/greedy_clients.rs::a_crowd_on_one_lock_delays_no_one_else`. It had not ended after eight minutes against `01ec486`.
