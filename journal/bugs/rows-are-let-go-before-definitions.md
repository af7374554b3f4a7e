# One who had waited for a transaction's row did not see that transaction's DDL

Area: statements. Kind: wrong. Outcome: fixed.

The simulator's new rule `definitions` found it, in 6 of 40 seeds. A transaction held a key, replaced a function and committed. Another, which had waited for the key,
then called the old function. The same would follow a migration that holds an advisory lock. PostgreSQL tells others of DDL before it gives up any lock.

**Cause.** A commit installed its rows, and only then raised the schema's version on all nodes. In between, a waiter's thread trusted the catalog that it had cached.

**Fix.** A commit that has closed table locks raises the version once it is durable and before it installs (`Stage::Announcing`). Whoever reloads the catalog then waits for the installs.

**Test.** That rule, with the planted bug `sql_rows_go_before_definitions`.

**Cost.** One more round trip to all nodes for each commit of DDL. Other commits are as they were.
