# `go-back` revived a policy's old condition, and other rights

Area: moving. Kind: security. Outcome: fixed.

A test of the way back's fixes found it, `go_back_revives_old_rights.py`, and a review found the rest. `go-back` opened PostgreSQL without a word, though tidepool had narrowed a policy,
revoked USAGE on a type, made a function SECURITY INVOKER, or given a view `security_invoker` or `security_barrier`.

**Cause.** It compared none of these.

**Fix.** It does. The two sides print conditions differently, so PostgreSQL reads and prints both, on a temporary table (`way_back/policies.rs`).

**Cost.** A few statements for each policy, before the pause.

**Test.** `way_back::old_conditions_types_and_ways_to_borrow_rights_are_named`.
