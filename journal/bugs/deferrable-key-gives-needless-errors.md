# A deferrable UNIQUE key gave two errors that PostgreSQL does not

Area: locks. Kind: promise. Outcome: fixed.

Tests of earlier fixes found them, with `locks/deferrable_key_gives_needless_errors.py`.

**23505 beside an open writer of the other row,** which then gave the key up. The check locked only the key. If it finds a duplicate, it now lets go of the key,
waits for the rows' writers as an insert would, and looks again (`find_duplicate`). A transaction that has spilled does not wait.

**55000 for ON CONFLICT DO NOTHING on a row that collides in the primary key.** For a partition that came with [an earlier fix](partitions-deferrable-key-is-an-arbiter.md).
PostgreSQL tries the keys from the oldest, and fails only when it comes to a deferrable one. So does `all_arbiters` now, for plain tables too.

**Test.** The ends of the scenario `deferred-unique-keys.txt` and of the differential script `partitions.sql`.

**Cost.** About six more round trips before a deferrable key's 23505.
The check also waits for a mere holder of FOR NO KEY UPDATE, as a primary key's always has, and so can deadlock with it: `locks/duplicate_waits_for_a_locker.py`, from an independent test of this fix.
Only a new mode of lock could tell that holder from a writer. The fix stays, since clients retry a 40P01, and take a needless 23505 for final.
