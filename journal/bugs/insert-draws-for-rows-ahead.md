# An INSERT drew for its later rows before it waited for an earlier one

Area: fast-paths. Kind: promise. Outcome: fixed.

Found as a sibling of `spare-values-outlive-a-freed-key.md`: `fast-paths/insert_draws_for_rows_ahead.py`. The later rows got lower ids than those of the key's last holder.

**Cause.** An INSERT whose only effects are draws made up to 256 rows, and then locked all their keys in one request. It was left at first, since rows can't be made again.

**Fix.** If a unique key has no drawn column, the rows are made without their draws (`plan/draws.rs`). Their keys are locked up to the first that is taken or busy, without a wait.
Then the rows up to that one draw, and are inserted.

**Cost,** only for such tables. A batch takes one more round trip, and none is left to workers. Rows go one at a time after a collision, and where their keys can't be known ahead:
the source draws elsewhere than once in its select list, or the table has partitions, generated columns, policies or exclusions.
On a busy machine, a debug build took 4 to 16 s for 100,000 rows in batches, and 15 s for 20,000 one at a time. A release build from before took about 1.2 s and 0.2 s.

**Test.** `pgwire/tests/scenarios/together/draws-after-waits.txt`.
