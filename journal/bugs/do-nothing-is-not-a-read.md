# SERIALIZABLE let write skew through ON CONFLICT DO NOTHING

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found, by pairing many kinds of read with many kinds of write. One transaction learnt from `INSERT 0 0` that a key was taken, and wrote a
second row. Another read that second row and deleted the key. Both committed. PostgreSQL 15 commits both too, but the promise here is that a
commit checks all that was read.

**Cause.** The conflict was found by a lock, which was given back, and not through the statement's view, which notes what is read.

**Fix.** Under SERIALIZABLE it reads the conflicting row through the view. That costs a read for each conflict, and a writer now gets 40001 if
that row changes before its commit. A sibling is [left](undone-write-is-not-a-read.md).

**Test.** The end of `unlike/stricter.txt`.
