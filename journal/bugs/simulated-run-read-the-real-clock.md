# A simulated run with SQL could take another course on a busy machine

Area: fast-paths. Kind: promise. Outcome: fixed.

Newly found: `a_seed_replays_exactly` failed once, for `--seed 2 --stack full --sql`. No rule of the database was broken.

**Cause.** The clients store `now()`, which was the real time of day. On a slow machine those values lie further apart, so a page compresses
less well, and a limit in bytes is reached at another moment. Under `faketime`, with the clock a thousand times as fast, that seed took another course.

**Fix.** In the simulator the time of day is a counter. A server never starts it.

**Wrong guesses.** Maps that are keyed by address, and the semaphore that long statements share.

**Test.** `a_seed_with_sql_sends_the_same_bytes_at_any_time_of_day` in the simulator's `seeds.rs`. Before the fix, two such traces differed in 16,675 lines.
