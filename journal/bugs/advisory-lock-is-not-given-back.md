# An exclusive advisory lock outlived its release

Area: snapshots. Kind: stop. Outcome: fixed.

Shown by `snapshots/advisory_lock_is_not_given_back.py`. A session's locks on one key were one lock of the strongest mode, which ended with
the last of them. The shared one is now taken beside the exclusive one, and the key goes back to it. ROLLBACK TO also gives up a
transaction's lock on a key that its session holds.

Test: `together/locks-given-back.txt`.
