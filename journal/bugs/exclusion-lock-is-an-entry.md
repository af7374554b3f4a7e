# An exclusion constraint's lock was overwritten by a row's entry

Area: large-transactions. Kind: wrong. Outcome: fixed.

`large-transactions/spilled_exclusion_lock_overwritten.py`: two rows with one seat were committed.

**Cause.** The key that stands for the value 5 was NULL and then 5, which is also the entry of row 5 with a NULL seat. That entry is written
blindly, over the lock's intent.

**Fix.** The key starts with more NULLs than the index has parts, as no entry can. A deferrable UNIQUE's lock can equal an entry only if the
index ends with the primary key, and then the row's lock covers it.

**Test.** `scenarios/racing/spilled-keys.txt`, which is played on PostgreSQL and with every row spilled.
