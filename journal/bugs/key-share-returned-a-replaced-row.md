# FOR KEY SHARE under REPEATABLE READ returned a row that had been replaced

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `key_share_returns_a_replaced_row.py`. It also returned a row whose unique key had changed since the snapshot. PostgreSQL gives 40001 for both.

**Cause.** `View::lock` let `KeyShare` pass over any change that left a row under the key.

**Fix.** It looks at the key's marks, and the statement compares the unique keys.

Test: `together/replaced-parents.txt`. Cost: one more round trip if the row has changed since the snapshot, and another to compare the keys.
