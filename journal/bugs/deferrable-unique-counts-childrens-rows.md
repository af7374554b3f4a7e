# A deferrable UNIQUE counted the rows of inheritance children

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `wrong/deferrable_unique_counts_childrens_rows.py`. Adding such a constraint to a parent failed with a false 23505.

**Cause.** `check_distinct` looks for duplicates with a query, and that lacked ONLY.

**Fix.** It has ONLY, unless the table is partitioned. The only other query that DDL writes for a table, that of COPY TO, had it. Indexes,
foreign keys and checks are validated from the table's own tree.

**Test.** `crates/sql/pgwire/tests/scenarios/alone/constraints-of-a-parent.txt`, which tries those too.
