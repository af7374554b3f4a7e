# A foreign key's check ignored the holder that it had waited for

Area: fast-paths. Kind: wrong. Outcome: fixed.

A test of [the fix](key-share-returns-the-old-row.md) found it, with `locks/foreign_key_check_ignores_the_holder_it_waited_for.py`: under REPEATABLE READ a posting
waited for the closing of its account, and then committed. PostgreSQL gives 40001.

**Cause.** Only FOR KEY SHARE took a write under FOR UPDATE for a change of key. The check looked at the keys alone.

**Fix.** Above READ COMMITTED both wait in `View::wait_to_share_key`, which gives 40001 if the holder has written the row.
A holder that has ended before the check is still missed, as it is by FOR KEY SHARE.

**Test.** The scenario `key-shares.txt`.

**Cost.** Above READ COMMITTED, two more requests for each parent that is waited for, and a look at its batch.
