# An increment tried a tenant's conditions on a row that its policy hides

Area: privileges. Kind: security. Outcome: fixed.

A tester read another tenant's column, a digit at a time, from `idx_scan` and from timeouts. No release had it.

**Cause.** An increment glances at its row for the columns that it leaves alone. It evaluated the WHERE and the RETURNING on those values, and left the policy to the guards, which come later.
The value of a subquery on a row that the transaction holds was likewise computed even if the policy had refused that row.

**Fix.** A statement from which a policy or a barrier hides rows never glances: if it would have to, it locks its row. A subquery's value comes after its filter.

**Cost.** Under a policy, `state <> 'shut'` or `RETURNING currency` is no increment, as in 0.6. Equalities and bounds still are.

**Test.** `cluster/steady_columns.rs::no_condition_is_tried_on_a_hidden_row`. The subquery's order has none, since only its time could show it.
