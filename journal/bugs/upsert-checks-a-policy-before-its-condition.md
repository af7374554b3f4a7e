# An upsert failed for a row that its condition leaves alone

Area: statements. Kind: promise. Outcome: fixed.

Found by a test of the write path: `upsert_checks_a_policy_before_its_condition.py`. `ON CONFLICT DO UPDATE ... WHERE` got 42501 for a visible row that the role may not update.

**Cause.** All policies were tried before the condition, so that it sees no hidden row. Only those for SELECT need be.

**Fix.** Those for UPDATE come after it. No cost.

**Test.** `pgwire/tests/scenarios/alone/upserts-under-policies.txt`.
