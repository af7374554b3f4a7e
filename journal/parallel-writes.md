# Large statements write from every shard

**The problem.** One thread locked and wrote every row. An UPDATE of five million rows took 34 to 40 s on 24 nodes, and 18 s on PostgreSQL 18.

**The design.** The leader runs the statement's source, and deals its rows to workers in pieces. A worker runs the ordinary lock and write operators, and spills under the leader's outcome.
Pieces count in order. Whatever goes wrong, be it an error, a death, a deadlock or two pieces with one key, has one remedy: undo from that piece on, and let the leader do it.

## Options

| Option | Why not |
|---|---|
| Workers scan key ranges themselves | It suits only plans that start from the target table, and loses the order of `nextval`, RETURNING and ON CONFLICT. Dealing rows leaves the leader's node no busier than the others: 0.98 s against 0.97 for a million rows on 24. It will be the limit somewhere beyond 50 shards. |
| Log first, and let the owner take an intent only if its row is unchanged | One operation a leaf, and no table of locks. But a replay would install the refused ones, and each conflict would add a range to the outcome. Not built. It is the next step for CPU. |
| Workers wait for rows as long as it takes | Two UPDATEs of one table would then always deadlock, and so would one beside payments that lock in order. Hence withdrawals. |
| Workers check foreign keys | Their locks must last until the commit. As intents they would keep the parents' pages from being copied. |

## What each change gave

The figures for five million rows are from a quiet machine of 32 cores, with 24 nodes of one thread. The others are from a busy one.

| Change | Before | After |
|---|---|---|
| One operation locks a leaf's rows: the nodes' CPU for a row, on four | 11.6 µs | 10.9 µs |
| Workers: UPDATE of five million | 7.8 s for one million | 3.7 to 4.0 s |
| Workers: INSERT ... SELECT of five million in key order | | 24 to 25 s |
| New keys are claimed by gaps, each gap gets a page, and a piece lands while the next is written: one million, with a second index | 5.8 s | 3.2 s |

## Wrong guesses

- We took the message for each row to be much of the cost. It was 6%. The profile is flat: socket writes have 6%, no other function 3%, and copying has 14%. A row passes through a slot, a lock,
  two maps of held locks, an intent, a version and an image.
- We expected inserts to scale as updates do. But every worker locked and filled the same tail leaf, so they ran at the pace of its owner.
- We took a worker's names of objects for its leader's. After an uncommitted rename, an UPDATE stored the old name of a `regclass`. Now a worker that is asked for a name leaves its work to the leader.

## Left

- The bank's first five jobs take a thousand rows or one payment a transaction. They are too small for workers, and wait for round trips that PostgreSQL does not have.
- Statements with triggers or functions stay serial.
- Payments do not keep a p99 of 20 ms. At 4,000 a second on four nodes that shared four busy cores it was 48 ms alone, 55 beside an UPDATE, 67 beside an index build and 537 beside `pgbench -i`.
  We have not found the cause of the last.
