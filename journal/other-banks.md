# What other banks' transfers paid for

**Problem.** All tuning had been on our own few scripts. So we wrote five new banks (`benchmarks/others`) and seven more spellings, and took pgledger and TPC-C as they come.
On `0e0e9ad1`, with 6 nodes and 24 clients on a busy machine, single runs of 3 s, the servers' µs for a transfer were:

| | `wallet` | `cards` | `books` | `moves` | `remit` |
|---|---|---|---|---|---|
| PostgreSQL 18 | 1,045 | 500 | 426 | 252 | 782 |
| tidepool's nodes | 1,898 | 1,139 | 1,205 | 1,399 | 2,412 |

The profiles were flat again, but for `remit`, which parsed and planned one statement each time. What helped was to print each request that a transaction makes of its engine, and to ask why.

## The changes

Each count is of requests that may need another node, before the commit, on one transaction. None was timed by itself.

| Change | Shown by | Before | After |
|---|---|---|---|
| A FOR loop locks a list of up to ten keys at once, since PostgreSQL fetches ten rows ahead. An INSERT into partitions no longer checks at a snapshot that its plan has them all. | the savings bank's `pay()` | 9 | 3 |
| No snapshot is taken ahead for an IMMUTABLE function. Each had also turned the assumed inserts into locks, all while the accounts were held. | pgledger | 8 | 3 |
| A subquery that reads only WITH queries needs no snapshot, and is run before the lock. Drawn keys stay assumed. The legs' ids come in one draw. | debit, `credit ... AND EXISTS (SELECT FROM debit)`, and two inserts | 11 | 3 |
| Keys that come from a join are locked before they are read | `joined`, without a fee | 7 | 3 |
| The same for `WITH locked AS (... FOR UPDATE)` | | 6 | 1 |
| A STABLE function within an expression reads at a guess | `moves` | 13 | 11 |
| A search by key guesses whatever its estimated cost, which is high for a table that was empty when it was sampled. One draw for both lines. | `books` | 12 | 9 |
| Above READ COMMITTED, an UPDATE by key with a condition tries its lock first | | 2 | 1 |
| A DELETE locks its rows' unique entries together, and ON CONFLICT its keys | 30 rows | over 30 | 4 or 5 |

`remit` had an ORDER BY in a subquery, and for that every select list of the statement kept its literals. Now only the list that an ORDER BY belongs to does, and only if the clause has a literal.
`'1 day'::interval`, as psycopg2 writes it, and `date '...'` had also cost a statement its template.

TPC-C's new orders and payments had no needless request.

**A wrong guess.** An INSERT that scans no table seemed safe to leave its key assumed. But a function in its RETURNING reads, and the second run read later than PostgreSQL does.
`reads-after-waits.txt` caught that.

**Another.** The new forms of WITH statement at first waited for a busy row with no snapshot, as a lone UPDATE does. The audit showed that a later part then finds a row which was inserted
during the wait. Now they only try their locks, and take a snapshot before any wait. So they join no chain, and `joined` takes 3 requests.

| Not built | Why |
|---|---|
| A locking join that reads at a guess | One trip of ten in `cards`. A busy row would pay two more, to settle the guess. |
| Reads that go ahead of assumed inserts | It saves a wait and no frame, and a foreign key's check usually comes with the insert. |
| One draw for several sequences | It needs a new message, for one trip in `books`. |
| An upsert as an increment | Only a transaction's own history of that key could tell whether the row is there. |
