# The regression replay's rules let whole kinds of statement give any answer

Area: statements. Kind: promise. Outcome: fixed.

Listed without a script. A rule of `unspecified.txt` without a line number excused some 1,900 statements from
any check. A rule that allows any answer now sees only the test and the line, and is void if it takes every
line. The others check that both servers succeed with the same columns, and then compare all but the named
columns, or have PostgreSQL plan both texts of a view and compare the plans.

That showed what they had hidden. `pg_get_ruledef` gave NULL for a view's rule, and is now refused.
`information_schema` named no transition table and no view's triggers, and now does. A view's text changed its
meaning once its tables had grown, which has a file of its own. Among the needless errors, `nextval` of a
temporary table's serial column now works in a transaction that only reads, and COPY into a view with a
trigger is 0A000.

Tests: `regression/rules.rs`, `crates/sql/pgwire/tests/scenarios/alone/valid-statements.txt`, which failed on
`01ec486`, and `unlike/refusals.txt`.

Rules that named their lines still allowed any answer. Now each allows the one in `answers.txt`, or the same rows in another order, or for oids and the like any rows
in the same columns. Of those under "the order of rows" and "a limit of its own", none hid a wrong row. [One other did](volatile-subquery-was-dropped.md).
