# Cliffs in common spellings

**Problem.** Speed must carry over to banks that we have not tuned on. So we sent some 115 statements that ledgers write, through psycopg2 and psycopg 3, and printed
each one's requests and whether it was planned again. Two new banks, `other-holds` and `other-stamps`, were then written **to show the cliffs that this found**. They are no fair sample.

## Figures

Four nodes of one thread, three stores and the clients shared **four busy cores**. Plain builds without LTO, 24 clients, 20,000 accounts, single runs of 3 s, against PostgreSQL 18.
The stores weigh far more than on 32 cores: `bank-statements` has 1.0 here, and had 1.8 there. So these are not scores. None was timed on a quiet machine.

| Case | Our rate over PostgreSQL's | Nodes' µs | PostgreSQL's µs | Frames | Where the rest goes |
|---|---|---|---|---|---|
| `other-holds` | 1.0, was 0.43 | 1,162, was 3,064 | 1,330 | 10.4 | Ten requests in a row |
| `other-stamps` | 1.0, was 0.63 | 471, was 755 | 521 | 4.1 | Two requests; the stores |
| `other-remit` | 0.9; 1.3 in an earlier pair | 1,379 | 1,380 | 8.2 | Ten requests in a row |
| `other-moves` | 0.35 | 1,353 | 510 | 10.8 | Twelve requests in one call: three draws, two advisory locks, and two reads for each balance |
| `bank-statements` (3,000 accounts) | 1.0 | 781 | 804 | 4.9 | Not traced |
| `bank-recent` (the same) | 0.45 | 315 | 171 | 0.6 | User time; not profiled |
| sysbench | 0.4 | 3,586 | 1,618 | 28 | 14 reads and three locks, each a request. The profile is flat but for copying, at 6%. |
| TPC-C (2 warehouses, 8 clients) | 0.35; 0.6 in an earlier pair | 9,399 | 3,818 | 53 | Nine requests for a new order. A delivery takes three or four for each district's oldest order. |
| pgledger (10 accounts, 20 clients) | 0.4 to 0.5, was 0.36 | 2,660 | 1,306 | 11.8 | Its ids take the time, so each writer waits for the last one's sync. The profile is flat. |

The last seven rows had a further commit that is not in this release, "Make no future for plain PL/pgSQL steps or rows at hand, and share plans among batches of rows". Profiles promised 2 to 3% of it, which these runs can't show.

## The changes

The gains by themselves are counts, most of which `pgwire/tests/protocol/trips.rs` keeps. Only the first was timed nearly alone.

| Change | Before | After |
|---|---|---|
| A statement that takes the time first waits for its locks. It used to run again, and soon its whole transaction stopped speculating. | `stamps`: 8 requests for locks, 2,836 a second. pgledger: 5.0 | 1, and 4,458. pgledger, with the last row's change too: 2.4 |
| A simple write keeps its template beside a partial index, unless that is unique or a queue. So do HAVING and `ORDER BY id = 7`. | Planned each time, at about ten times PostgreSQL's CPU for such a write | Planned once. This is probably most of `holds`' gain. |
| A simple SQL function in SET is replaced by its body | 3 requests before the commit | An increment |
| A new row that can't be assumed locks its keys together | One for each unique key | 1 |
| An upsert that keeps meeting its row by a unique index glances at the entry | A lock, an unlock, a lock | A glance, a lock |
| Groups with HAVING come in their index's order | All rows | A page's worth |
| Reading a new row back by its key settles nothing | 1 | 0 |

**A wrong guess.** A new row's keys were first locked by one request that may wait. With its primary key taken, it then waited for another's unique key, where PostgreSQL fails at once. Now it only tries them.

| Not built | Why |
|---|---|
| A follower takes the time once its predecessor has begun to commit | That one may itself follow a writer which is still running. Offers would have to say so. It is what pgledger needs. |
| Templates for a varying LIMIT or LIKE, `1e8`, and EXECUTE with values in its text | No time. Each is planned anew, at five to ten times PostgreSQL's CPU. |
| Locking a list of unique keys, or a join, with no snapshot | One request of three or four |

## Single statements

`queries`, with seed 8812 on three nodes of the same cores: 29 of 217 took over three times as long, and the geometric mean was 1.35. None was fixed. The two worst read a whole table:
8875 hashes all postings for a few pending transfers, and 8874 passes over the two indexes of `source = $1 OR target = $1`, it seems for the order that its window wants.

## Three plans, by their CPU time

On a busy machine the benchmark's times say nothing, so each statement's CPU time was taken instead: one node of one thread against one backend of PostgreSQL 18, 300,000 rows, seed 5100.
49 of 317 took over three times as much, and a millisecond. The geometric mean was 1.31. After these three it was 46 and 1.19, in one run each, of which the mean is partly noise. Over ten times were 8, and then 6.

| Kind | Cause | Before; after, in ms |
|---|---|---|
| `LEFT JOIN b ... WHERE b.id IN (SELECT ...)` (5124) | The IN did not make the join an inner one, so it could not start from `b` | 166; 0.5 |
| The rate of a day, for each transfer | The small table was kept by currency, and 130 of its rows were tried against the bound each time | 138; 29 |
| A bound list among the conditions (5172) | Planning searched the list from its start for each row of the sample | 19; 10 |

**Not fixed.** A probe of one partition costs 8 µs against 1.2, and its profile is flat: copying is 13%, and no function has over 5%. Carrying a range or a list across a join's equality would save most of those probes, and was not begun.
