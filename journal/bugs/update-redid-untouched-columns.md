# An UPDATE computed generated columns and checked domains that it did not touch

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/update_redoes_untouched_columns.py`. `validate` treated every row as new. An update now
computes a generated column only if it sets one that this reads, or the table has a BEFORE UPDATE trigger for
rows, which is PostgreSQL's rule. It checks the domains of the columns that it or a trigger has set. A rewrite
of the table computes only a new column, and checks only those that it converts.

Test: `crates/sql/pgwire/tests/scenarios/alone/columns-and-domains.txt`. The script failed on `01ec486`.
