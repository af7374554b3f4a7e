# Fewer hops for reads

**Problem.** On 24 nodes `browse` was level with PostgreSQL, and sysbench far behind it. A profile of `browse` is flat:
SQL is a fifth of it, and about half is the sending and receiving of frames. So a read costs what its hops cost.

All figures here are counts for each commit, from `/metrics`, on 8 nodes of a very busy machine. The build had
no link-time optimization and no fresh profile. `benchmarks/oltp` and `benchmarks/measure-ledger` give times.

| | Before | After | By what |
|---|---|---|---|
| `browse`: frames | 18.6 | 15.5 | copies, and no hopeless early timestamp |
| tpcb-like: round trips for locks | 4 | 3 | a lock for a row that will be read |
| TPC-C: round trips for locks; frames | 6.0; 44 | 4.9; 36 | the same, and copies of `item` |
| pgledger: requests; µs of the nodes' user time | 10; 2,300 | 3; 540 | constants, and reading its own rows |
| A simple query and update, with casts and a tracer's comment: µs of user time | 430 | 160 | templates |
| sysbench: operations that leave the node | 36 | 36 | nothing |

## Through an index in one trip

| Option | Verdict |
|---|---|
| The index's owner passes the operation on | Three frames for four, and the cache must know the format of entries. Not built. |
| Copy a page after four reads for each node | What we had. An index of a million keys needs a million reads to get there. |
| **Judge the tree, and copy its pages at their second read** | Chosen (`cache/src/appetite.rs`). Two frames for four, and none if the index has all the columns. |

Only pages with no recent write count, so the old pages of a history are copied however busy its tail is. The
price is a round trip when such a page is written after all, and up to half of each cache.

**A wrong guess.** Copies hide reads from the owner. I allowed for that by charging less for a write while a tree was
copied. On three nodes sysbench then kept its tables copied at five reads to a write, with three to six copies for each
transaction. The owner's own reads are never hidden, so they now stand for everyone's.

## Reading what one has just written

`UPDATE` and then `SELECT` of the same row took two round trips, since a reservation brings no row. The grant could
carry it, but only while no other reservation overlaps. Instead the statement remembers that its row was read
(`txn/src/transaction/habit.rs`).

pgledger's function ends by selecting the transfer that it has inserted. That settled its assumptions, and then waited
for its predecessors to be durable, so its chains took one sync for each link. A read of nothing but a transaction's own rows now
does neither. The function also asks `pg_proc` three times whether `uuidv7` exists, through an IMMUTABLE function.
PostgreSQL folds that into its plan. Our plans are shared by a thread's sessions, and such functions sometimes read a
setting, so the value is kept for each session (`session/src/routine/constants.rs`).

In `browse` no commit keeps its early timestamp: the client has just scanned the page that it writes. A read at a guess
can't raise the page's floor by its timestamp alone, since its client may have heard of a later commit. So a
shard whose early timestamps are all refused mostly stops asking for them, which saves the frames but not the hop.

## Simple queries

The lexer that [lifts literals](protocol-cost.md) gave up at any cast or comment, and stopped for good at words such as
CONFLICT. psycopg2 casts every UUID and time, and tracers add a comment with a new id to each statement. It now
follows clauses and brackets. The generated tests at once found 1,152 differences, all of one kind: planning folds
`NULL + $1 * $2` to NULL, and an overflow was lost with it. Such parts are now listed before planning.

## Not solved

- sysbench's ranges of 100 rows lie on three or four leaves, each at another node, and its tables are written too often
  to copy. Giving neighbouring leaves one home would save about a third of its frames. Homes go by a hash of the
  page's number, so that would change what two releases must agree on. [Choosing the numbers](runs-of-leaves.md) later did it without.
- A statement that scans and then locks still takes a snapshot first: 0.8 round trips for each of TPC-C's commits.
- A row that is locked by `FOR UPDATE` is passed on only when its writer begins to commit, not when it is written.
