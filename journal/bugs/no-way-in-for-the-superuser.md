# The superuser could be crowded out, or lock itself out

Area: hangs. Kind: promise. Outcome: fixed.

Shown by `hangs/no_way_in_for_the_superuser.py`. The last three of `--max-connections` are now for superusers, as in
PostgreSQL, and that limit is lowered to what the descriptors allow. The first role can't be made NOLOGIN or given an
end date (22023), since there is no single-user mode to mend that.

Test: `cluster/greedy_clients.rs::the_superuser_always_has_a_way_in`. It failed against `01ec486`.
