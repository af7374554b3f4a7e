# COPY TO wrote in a read-only transaction, and on a standby

Area: statements. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`, as `copies/copy_writes_in_a_read_only_transaction.py`. `COPY (WITH gone AS (DELETE ...) SELECT ...) TO STDOUT` deleted
rows at a standby, which then lacked them after its promotion.

**Cause.** Four of the places that start a plan asked whether the transaction may write. COPY TO went by the kind of its top node, and an expression of PL/pgSQL asked nothing.

**Fix.** Every run of a plan begins with `Host::admit`, which was the audit's hook. It now refuses a plan that writes or locks lasting rows, and the callers' checks are gone.
Behind that, a standby's session commits no write at all, however it was made.

**Siblings.** A view with an INSTEAD OF trigger took writes in a read-only transaction. A subquery in an expression could lock rows in a STABLE function.
And `... INTO` did not count as a writer for the rule that reruns a reader after a deadlock.

Tests: cluster `read_only`, which crosses six queries with eight ways to start them. There is no cost. A refused COPY now gets its error after `CopyOutResponse`, as one does that fails in its first row.
