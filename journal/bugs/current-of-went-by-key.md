# WHERE CURRENT OF changed whichever row had the fetched key

Area: statements. Kind: loss. Outcome: refused.

Shown by `statements/current_of_goes_by_key.py`. It deleted another row, or missed its own, once the
transaction had changed a primary key.

The statement compared the key with the values as fetched. Now `execute/current_row.rs` locks that key again
and looks at the marks that a row leaves when it departs. A row that was deleted is no row, as in PostgreSQL.
If the transaction has moved a row from the key, or deleted one and put another there, the statement is
refused with 0A000: nothing tells where a row has gone. A sibling is fixed: after ROLLBACK TO had given up the
lock, another transaction's new row was taken for the cursor's.

Tests: `crates/sql/pgwire/tests/scenarios/unlike/current-row.txt`, `alone/current-row.txt`, and the end of
`together/row-versions.txt`, which failed on `01ec486`. It costs no message.
