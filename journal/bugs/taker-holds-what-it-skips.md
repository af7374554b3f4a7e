# SKIP LOCKED with a LIMIT held the index entries of rows that it skipped, and could deadlock

Area: snapshots. Kind: wrong. Outcome: fixed.

Listed without a script, and reproduced. The head of a queue is taken in a batch of index entries, and an entry whose row was busy went back
only when the statement came to it. If the statement waited for that row's holder first, the holder could not commit, and one of them got
40P01. All entries of a batch are now kept or given back at once. A sibling: a function or a cursor locked all the rows of its LIMIT, though
it read only one.

Test: `together/locks-given-back.txt`, which gets that 40P01 on the last release.
