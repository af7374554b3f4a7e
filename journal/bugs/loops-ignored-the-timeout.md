# Several functions and statements ran far past their timeout

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/statements_ignore_timeout.py` and `hangs/functions_ignore_the_timeout.py`. Each had a quadratic or
exponential loop that never looked at the interrupt. `ts_delete`, `setweight`, enum labels and the search through
memberships now use sets. The operators of `ltree`, and `array_position` and its kin, look at the interrupt for each
element. Reading found the same in `ts_filter`, `tsquery @>`, `jsonb_to_tsvector`, `index` and `array_replace`.

`array_position` no longer stops at the first match, and a check of membership allocates if the role has any.

Test: `cluster/greedy_clients.rs::no_statement_outlasts_its_timeout`. It failed against `01ec486`.
