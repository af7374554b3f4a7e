# A deferrable key's check waited for one who waited for it

Area: locks. Kind: stop. Outcome: fixed.

An independent test of [an earlier fix](deferrable-key-gives-needless-errors.md) found it, with `deferrable_duplicate_deadlocks_with_its_own_waiter.py`. One of the two got 40P01. No release had the bug.

**Cause.** The check asked for a stronger lock on a row that it held FOR KEY SHARE, behind an update of that row's primary key.

**Fix.** It waits only at rows that it does not hold.

**Cost.** A transaction that holds the other row FOR KEY SHARE gets its 23505 at once, as in the last release, even if that row's open writer would later have given the key up.

**Test.** The end of the scenario `deferred-unique-keys.txt`.
