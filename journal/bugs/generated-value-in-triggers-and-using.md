# BEFORE UPDATE triggers saw a stale generated value, and USING could overwrite one

Area: statements. Kind: wrong. Outcome: fixed.

PostgreSQL shows such a trigger null in `NEW`. Here it saw the old value, or what an earlier trigger had put there.
And `ALTER ... TYPE ... USING` gave a generated column values that its expression does not, where PostgreSQL says
42611.

**Test.** `crates/sql/pgwire/tests/scenarios/alone/generated-columns.txt`.
