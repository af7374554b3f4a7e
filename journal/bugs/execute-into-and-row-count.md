# EXECUTE INTO stopped at the first row, and ROW_COUNT was 0 after CREATE TABLE AS

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/plpgsql_execute_and_row_count.py`. `run_into` limited a dynamic query like a static one,
and now runs it to its end. DDL's tag `SELECT n` was only text, and now carries its count.

Test: `crates/sql/pgwire/tests/scenarios/alone/order-of-effects.txt`. It was played against `01ec486`, and
failed there.
