# `go-back` ran an ordinary role's code as PostgreSQL's superuser

Area: moving. Kind: security. Outcome: fixed.

Found by a second reading of [the comparison of policies](go-back-revives-a-policys-condition.md), which caused it. No release had it. That comparison also missed a view's CHECK OPTION.

**Cause.** PostgreSQL was given each condition to print. Reading a constant such as `'{1}'::checked[]` runs the domain's check.

**Fix.** The condition is read in a SECURITY DEFINER function of a role that exists only in that transaction and may only look up names. `SET ROLE` would not do, since the code could undo it. CHECK OPTION is compared.

**Cost.** Five more statements for each condition that is printed.

**Test.** `comparing_policies_runs_no_roles_code_as_a_superuser` and `old_check_options_are_named`, in `cluster/way_back.rs`.
