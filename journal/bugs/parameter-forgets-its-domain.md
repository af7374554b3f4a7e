# A parameter forgot its domain

Area: statements. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `parameter_forgets_its_domain.py`.
With a domain of cents, one statement posted `$1` as 0.13 and debited it as 0.125.

**Cause.** A parameter got only the base type from its first use, without the modifier.

**Fix.** One that is first used for a domain, and then again, gets the modifier too. So it is rounded as it is read, also by EXECUTE and after DDL. Rounding at each use instead would have been lost when the statement was bound again with its known types.

**Test.** `protocol/domain_parameters.rs`, which PostgreSQL passes too.

**Cost.** None.
