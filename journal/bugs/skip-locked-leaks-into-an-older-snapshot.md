# After SKIP LOCKED, an older cursor saw the newest version of the row

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/skip_locked_leaks_into_older_snapshot.py`. Taking the head of a queue does not tell when a row was written, so it
counted as unchanged for every snapshot. If the transaction has any snapshot open, it now asks, with one more request.

Test: `together/one-moment.txt`.
