# Under `deferred`, a query saw half of a transfer

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/deferred_increment_tears_read.py`. A reservation became a lock only when a scan came to its row. By then the snapshot
was taken, and the lock brought others' later increments.

A statement that may come to any row of a table now turns its deferred increments there into locks before it takes its snapshot. Where that
can't be foreseen, as in a function, a row that is newer than the snapshot gives 40001. Showing the snapshot's row plus the transaction's
own increment would add up too, but a client that wrote that value back would lose an update.

Test: `unlike/overtaken-snapshots.txt`.
