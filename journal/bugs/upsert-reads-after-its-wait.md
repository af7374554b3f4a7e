# An INSERT's subquery saw what was committed while the INSERT waited

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found, by the final audit. An upsert waited for its row, and a subquery in DO UPDATE then read another row as the
holder had left it. PostgreSQL's reads it as it was when the statement began.

**Cause.** There were two. A statement could put off its snapshot until its first read, though a wait came first. And an upsert guessed that it
had no conflict, waited for the key, and then ran again with a new snapshot.

**Siblings.** A subquery or STABLE function in RETURNING; a STABLE trigger, CHECK or default; an UPDATE of a row that the transaction had under FOR SHARE,
which it finds with no snapshot; an upsert in a WITH query, as in PostgreSQL's spec `insert-conflict-do-update-3`; and a STABLE function that waits for
an advisory lock or a table before its first read.

**Fix.** `plan/moment.rs` names the two kinds of statement that may lock or write with no snapshot. Any other takes it before its first lock, and
does not guess about conflicts. A STABLE function takes its caller's snapshot before it calls anything volatile, or waits for a table.

**Cost.** An upsert that reads asks for its keys before it commits. A write with a STABLE check or trigger takes a snapshot.

**Test.** `together/reads-after-waits.txt`.

**Measured.** With [all the fixes together](../figures-of-the-first-release.md#what-the-fixes-for-correctness-cost), the medians of the ledger's `journal`, `journal-hot`
and `outbox` fell by 26, 20 and 26%, where before this round of fixes they had fallen by 9, 9 and 15%. The runs were noisy, and that may be all of the difference.
If not, this fix is a likely part: it added a check to each call of a volatile function and before locks and writes, so the compiler's recorded profile no
longer fits them. We found no new round trip in those styles. The attribution is by reading, not by bisection.
