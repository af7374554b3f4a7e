# A cursor with FOR KEY SHARE omitted a row

Area: locks. Kind: wrong. Outcome: fixed.

Another transaction updated a row after the cursor had opened, and then the cursor's own did. FETCH left the row out.

**Cause.** Every locking query passed over a row that its transaction had rewritten. With FOR KEY SHARE, PostgreSQL looks only at the snapshot's version, and passes over it only if its own transaction replaced that very one.

**Fix.** For such a row it asks whether others wrote it first, and whether they left a mark of a changed key. After plain updates it returns the snapshot's version, even if it has since deleted or moved the row.

**Test.** `pgwire/tests/scenarios/together/rows-changed-before-a-lock.txt`.
