# Synchronous operators, and columns at the pages' owners

**The problem.** Each operator boxed a future for each row, every execution built its operators and slots anew, and a plan held `Rc` and `Cell`.
On one thread, TPC-H took twice the CPU of one PostgreSQL process.

## How an operator waits

| Option | Why not, or why |
|---|---|
| One long-lived coroutine for each operator | The compiler would write the state machines. But the connection is lent for one step at a time, and a coroutine can't give a borrow back. Not built. |
| Every operator by hand, locks and writes too | Those are the subtlest code in the crate, and read well as `async`. Not built. |
| Halt, and box one future for each wait | The simplest, and probably as fast. A statement by key would still allocate. Not built. |
| **Halt, and name the errand in an enum** | Chosen. The driver awaits the five common errands in place, and boxes the rare ones. |

Keeping operators between executions takes one `unsafe` line, since they borrow from the plan. `self_cell` can lend them only to a future whose type is erased, and so boxed.
`tests/sql/allocations.rs` shows that a read or a lock by key allocates nothing beyond what its transaction does. A trace of an INSERT and an UPDATE showed one more
allocation, for the encoded row, and for the UPDATE one for each text of over 23 bytes in the old row.

The danger is a state machine that does something twice when it comes back. So a build with assertions halts for no reason at three in eight of the early chances.

## What each step gained

TPC-H at scale 0.2, on one node of one thread, and on PostgreSQL 18 without workers or JIT. Figures are the server's CPU in milliseconds, the best of three.
The mean is geometric, without queries 17 and 20, which PostgreSQL did not finish in 10 s. The host was shared and heavily loaded: PostgreSQL's own mean was 158 in one run and 143 in another, and its Q1 879 and 559.
No build had link-time optimization across crates.

| | Mean | Q1 | Q6 | Q12 | Q13 | Q21 |
|---|---|---|---|---|---|---|
| Before | 317 | 1,729 | 473 | 697 | 779 | 519 |
| Synchronous operators | 261 | 1,525 | 247 | 495 | 488 | 611 |
| The same, built with inlining within each crate | 195 | 1,316 | 217 | 449 | 492 | 349 |
| Fragments by columns, settled leaves, LIKE by `memchr` | 146 | 520 | 154 | 204 | 227 | 444 |
| Join filters checked by the reader again; also the new join order, and a quieter host | 107 | 262 | 100 | 124 | 168 | 250 |
| PostgreSQL, in turns with the last row | 143 | 559 | 91 | 161 | 181 | 196 |

The third row is a change of build only, so the first and last rows are not comparable as they stand. Nine of the twenty queries still take more than on PostgreSQL, at worst 1.7 times (Q16).

**A wrong guess** was that the operators were the cost. Most of it lay in finding and decoding fields at the pages' owners, so that is where batches went.
Above a scan, rows still pass one at a time. What shows there now is cache misses in hash tables, which probing many rows at once could hide.

The bank's jobs at 20,000 accounts, measured in the same way:

| | tidepool | PostgreSQL | Where the rest went when last profiled |
|---|---|---|---|
| Interest | 447 | 328 | A fragment was made for each account's three rates. Short scans now get none. |
| Reconciliation | 505 | 623 | |
| Turnover | 1,237 | 497 | `to_char` reads its template for each row; three hash joins |
| Laundering | 199 | 156 | |
| Dormant accounts | 41 | 14 | A request for each account and partition |
| Subtotals | 2,141 | 1,216 | `to_char`; a large hash table |

## Smaller decisions

- **Summaries are rows of the scan.** The aggregate had scanners of its own, which knew no partitions, and read everything again if its groups did not fit.
  Now a scan may stand in for a page's rows with their groups, and those spill like rows.
- **A top-N sort sends a bound, and no heap.** Its worst row so far becomes one more condition of the fragment, which also works through joins.
- **A sliding frame uses a segment tree.** Subtracting rows would serve only sums and counts. A 30-day sum over 25,000 rows takes 26 ms, and a running sum 11.
- **Sorts compare 27 bytes of each row's index key,** and look at values only on a tie.
- **A hash join that does not fit deals both sides onto tapes.** At first it always did, and `SELECT generate_series(1, 1e15::int8)` never gave a row, since that is a join with no keys.
  With few keys it now streams as before.
- **Groups that are given as they end** broke the rule of the slots twice: a key that is a column is given in that column's slot, and a semi join may run the same input again.
  The differential scripts found the first, and a second reading the other.

## What is left

A transaction that reads the newest of its own 100,000 unspilled rows takes 4 ms for each read. The scanner no longer copies those rows,
but the page's owner walks all the locks in the range, the reader's own too (`probe_writers` in `cache/src/locks.rs`).
