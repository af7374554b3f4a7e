# One array of slots, and an evaluator that never waits

**Problem.** The executor must wait for other nodes, be suspended between rows by a portal, and
cover joins, correlated subqueries, LATERAL and READ COMMITTED's re-check. Yet the statements of a
transfer should cost about a microsecond. The options were reasoned; only those in bold were built.

| Question | Option | What decided |
|---|---|---|
| How rows move | Batches of rows, with columns by position | Spreads the cost of a boxed future over many rows. But every rewrite must renumber columns, and correlation, LATERAL and the re-check each need a mechanism of their own |
| | **A slot for each column of the statement, one row at a time** | All three come free, and the planner moves conditions without touching them. The long scans, where batches would pay, run at the pages' owners in a loop of their own |
| Subqueries and functions in expressions | An async evaluator beside a plain one | Two copies of SQL's semantics |
| | Compute them first, in a step below | Runs the arms that CASE does not take |
| | **Stop, let the caller find the answer, evaluate again** | One evaluator. Quadratic in the number of such calls in one expression, which is small |

**A trap in evaluating again.** `CASE WHEN random() < 0.5 THEN (SELECT ...)` would draw twice, and
take the arm a quarter of the time. So volatile results are recorded along with the answers.

**What it costs.** `cargo bench -p tidepool-query`, on the in-memory engine, best of seven, in two
runs on a machine with more load than cores:

| | ns |
|---|---|
| increment, by its shortcut | 308, 322 |
| insert with a sequence and an index, by its shortcut | 756, 782 |
| update through the operators, with the engine's lock | 1,383, 1,904 |
| select by key, with the engine's read | 1,204, 1,423 |
| parsing that update | 8,545, 14,647 |
| binding and planning it | 14,382, 19,702 |

I had planned shortcuts for the locked update and the select too. Each of them waits for a round
trip, beside which the microsecond to be saved is nothing, so only two shortcuts exist. Parsing and
planning cost as much as a hundred increments, so plans must be cached even for simple queries.

**The parser's stack.** pg_query's decoder refuses 50 chained `+`, and with its limit lifted it
overflows the stack at about 1,000. A check on the tree would come too late, so depth is bounded from
the tokens. My first bound summed over all the statements of a script, and refused 20,000 short ones.
