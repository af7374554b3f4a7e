# Idle listeners took a node far past its memory

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/unread_notifications_exhaust_memory.py`. Each listener could let 256 MiB pile up, however many there
were. While the node is short of memory, one that has more than a connection's share is now disconnected.

Test: `cluster/shortages.rs::listeners_that_take_nothing_are_ended`. It failed against `01ec486`.
