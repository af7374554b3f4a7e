# An EXCEPTION block caught a result that did not fit its type, and undid its writes

Area: statements. Kind: wrong. Outcome: fixed.

In PostgreSQL, RETURN leaves its blocks before the value is cast, so an overflow there reaches the caller. Here the
handler ran, and the caller got its answer.

**Fix.** RETURN evaluates, leaves its blocks, and then casts. That costs an allocation for each call.

**Test.** `crates/sql/pgwire/tests/scenarios/alone/return.txt`.
