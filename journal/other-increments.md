# More spellings are increments

**The problem.** Only `UPDATE ... SET c = c + x` with no RETURNING was an increment. An upsert of a counter, `COALESCE(c, 0) + x`, `RETURNING id` and a key from a subquery
took an ordinary lock, which a hot row holds for three to five round trips instead of one. Declaring the table `deferred` did nothing for them.

**The choice.** Each is turned into the increment that already exists, with guards that refuse too much. No message or rule at the owner has changed.

| Spelling | How |
|---|---|
| COALESCE | An owner adds to no NULL, so it counts as the column (`plan/increment.rs`) |
| CASE, GREATEST, LEAST | The parameters choose a branch, and what it asks of the row is a guard (`plan/branches.rs`) |
| An upsert | The operator makes and checks the proposed row as before, so its id is drawn and its triggers fire. Then it tries the increment first (`execute/counter.rs`) |
| RETURNING | A column that the WHERE names or the statement sets is known already. Any other is read first, and guarded (`plan/returned.rs`) |
| A subquery | If the transaction holds its row, no snapshot can show it otherwise, so it is a parameter (`plan/lookups.rs`) |

**What it gains.** `benchmarks/run 'one-row spelling=... clients=24' --shape 6x1 --round-trip-us 5000`, in single short runs on four busy cores. The switch is `other_increments`.

| Transactions a second | Before, two runs | After |
|---|---|---|
| A plain increment | 123, 136 | 144 |
| Upsert | 43, 43 | 144 |
| COALESCE | 53, 53 | 140 |
| `RETURNING id` | 55, 55 | 142 |
| Key from a subquery | 35, 33 | 142 |

**What it costs.** A NULL, a bound that is reached or a missing row is now found by a refused reservation: one more round trip, or a second run. An upsert that has inserted does not try again for 32 runs.

**Not built, and why.**

- *A subquery on a row that is not held.* The statement then has a snapshot, and must not add to a row that has taken the key since. Three ways to be sure were considered. Reading the key's marks after the reservation adds a round trip to the time for which
  the row is held. A key share before it would deadlock with a holder that goes on to delete the row. Reading the subquery twice fails whenever its row is busy. The right way is for the reservation to carry the snapshot, and the owner to refuse it if the key has a later mark.
  `UPDATE ... FROM` and updates inside WITH need the same.
- *Unchanged columns that come with the reservation.* That would save the read, but a pipelined increment sends no request of its own, and the reply belongs to the line that will replace today's modes.
  Until then the read is made only for a crowded or deferred row, so that a quiet one keeps its single round trip.
- MERGE.

**A trap.** A reservation that is turned away by a deleter leaves a note that no other row may pass for that one. An upsert takes any row with its key, so it drops the note.
The first scenario for that failed on the in-memory engine, which turns no one away, and so belongs among those that only real clusters play.
