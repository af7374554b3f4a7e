# An import failed for good on changes that its source had allowed

Area: moving. Kind: stop. Outcome: fixed.

Shown by `moving/import_is_stuck_on_what_the_source_allowed.py`.

**Cause.** It applied them in other forms: a TRUNCATE of partitions without their parent, a row mixed of two versions, a deletion of all equal rows, and a DELETE of too many wide rows.

**Fix.** A TRUNCATE that a foreign key refuses becomes DELETEs. Rows are never mixed. One of several equal rows is deleted by its `ctid`. The wide rows were the node's own limit on a batch, which is now in bytes.

**Test.** In `cluster/importing.rs`: `whatever_the_source_allowed_is_applied`.

**The script is wrong** once a cutover succeeds: it then asks the source over a connection that the cutover has ended, as it must, and so
reaches no verdict. With the question asked before the cutover, it is right.
