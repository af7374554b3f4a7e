# A stalled log lost the record of a COMMIT

Area: access. Kind: security. Outcome: fixed.

A test of the audit trail's fixes found it: `stalled_log_loses_records_of_transaction_control.py`. A role with 4 MiB of records waiting ran a COMMIT that was never recorded.

**Cause.** Transaction control went on after any failure of its wait, also when its record had not even been queued.

**Fix.** Without room for the record the connection ends, which rolls the transaction back, and which a transaction manager takes for "try again".
Beside it, the union of two values of `pgaudit.log` no longer adds `misc_set` where both had left it out.

**Cost.** None while the log is written.

**Test.** `audit_trail::a_commit_whose_record_finds_no_room_is_rolled_back`.
