# A foreign key's check that had waited accepted another row under its parent's key

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `foreign_key_accepts_another_parent.py`. It was the same for several rows at once, for COPY, for a parent that is referred to by a
unique key, and under REPEATABLE READ without any wait.

**Cause.** The check waited for the key, and asked only whether a row was there afterwards.

**Fix.** It no longer waits for a deleter without a snapshot, and then looks at the key's marks (`View::require`). A deleted parent gives 23503.
One that has moved gives 40001 if its key has a row again, since that may be the same row.

Tests: `together/replaced-parents.txt`, `racing/unique-key-changes-hands.txt`, `cluster/replaced_rows.rs`.

Cost: none if the parent is free or only being updated. A wait costs two round trips before it, and one after it if the parent has changed. Above
READ COMMITTED a parent that was updated since the snapshot costs one more, once in a transaction.
