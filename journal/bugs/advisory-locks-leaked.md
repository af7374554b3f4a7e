# A connection that held one advisory lock leaked every other key

Area: hangs. Kind: promise. Outcome: fixed.

Shown by `hangs/advisory_locks_leak.py`. A session's locks belong to one long transaction, which kept a slot for each
key that it had ever asked for. The slot now goes when the lock does, and when a request fails. A request that was
interrupted is also unlocked, since it may have been granted.

Test: `cluster/shortages.rs::advisory_locks_that_are_let_go_take_no_memory`. It failed against `01ec486`.
