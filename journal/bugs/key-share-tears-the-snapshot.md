# FOR KEY SHARE showed half a transfer

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/key_share_tears_the_snapshot.py`. Every lock put the row's newest version in place of the snapshot's. That is right for
a lock that has waited for the writer. FOR KEY SHARE lets writers pass, so it showed a transfer only in the rows that it locked later.

It now keeps the snapshot's row unless a key of the row has changed, as PostgreSQL does. Test: `together/one-moment.txt`. Cost: one more
read for a row that has changed.
