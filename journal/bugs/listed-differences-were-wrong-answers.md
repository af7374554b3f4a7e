# Four small answers silently differed from PostgreSQL

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it. They are part of its K17: ROW_COUNT after an expression with a subquery, a writing function in the select list of FOR UPDATE, `'3'` as the default of an `interval day`, and `lastval()` after only `setval`.

**Cause.** Three were [kept on purpose](oddities-are-not-followed.md). But an unchanged application relies on what PostgreSQL does.

**Fix.** Each gives PostgreSQL's answer.

**Test.** The scenario `oddities.txt`, which now holds PostgreSQL's answers.

**Cost.** A user's volatile function in a locking query's select list runs before the lock, and also for rows that SKIP LOCKED passes.
