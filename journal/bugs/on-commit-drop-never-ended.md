# A COMMIT followed a circle of temporary views for ever

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/on_commit_drop_never_ends.py`. `end_temporary_work` kept no record of where it had been. It now drops
each object once.

Test: `cluster/greedy_clients.rs::views_in_a_circle_are_dropped_at_a_commit`. It failed against `01ec486`.
