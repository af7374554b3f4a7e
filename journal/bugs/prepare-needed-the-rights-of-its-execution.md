# A statement could not be prepared by a role that may not run it

Area: access. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa`: `answers/prepare_needs_the_rights_of_its_execution.py`. A pool that prepares at login and runs under SET LOCAL ROLE got 42501.

**Cause.** The binder checks privileges, and Parse, PREPARE and Describe bind.

**Fix.** After a denial they bind without checks, but with the role's own schemas, and keep only the types (`Binder::outline`). No plan is kept that could be run, and each use binds again.

**Cost.** Such a Parse takes no table locks. Its Bind does.

**Test.** `a_statement_needs_its_privileges_when_it_runs_and_not_when_it_is_prepared` in `cluster/rights.rs`.
