# Races, compared with PostgreSQL

**Problem.** Our scripts of concurrent clients held the cases that we had thought of. To find the
others we replayed 713 permutations of PostgreSQL 15's isolation specs, with each session on its own
node, and then random schedules of three clients. The second is now a test (`interleavings.rs`).

| Found | Now |
|---|---|
| A row that a statement's own trigger or function had updated ahead of it was skipped, losing the statement's change | 27000, as in PostgreSQL |
| SERIALIZABLE gave 23505 for a key that it had read as free, so the client would not retry | 40001 |
| Under REPEATABLE READ, a cascade reached children that the snapshot lacked, and DO NOTHING by a unique index passed over a changed row | 40001 |
| An INSERT ... SELECT or MERGE that had waited for a duplicate ran again and inserted something else | It takes its lock and doesn't guess |
| FOR UPDATE on a parent let in children that refer to it by a unique index | They lock the row too, at two more round trips |
| ROLLBACK TO left a lock as strong as it had become | It is weakened |
| A duplicate waited for a transaction that had only locked the row | It is refused at once |

**The last is a trade.** The owner knows locks, not writes, and an UPDATE after FOR UPDATE makes no
request. So either a duplicate waits for every FOR UPDATE, or it doesn't wait for one whose holder has
since updated the row. Both differ from PostgreSQL in the end only if the holder goes on to delete it.
The first was about half of the 30 extra waits in 400 random schedules. Telling the owner of each such
update would be exact, but costs a message on the path of every read-modify-write. It was not built.

**Left as it is.** An update of a key takes its strong lock only once it knows that the key changes,
so it can deadlock with a foreign key's check where PostgreSQL would not: 3 schedules of 700.

## Probing the locks

Comparing only answers and waits missed a lock that was dropped or kept, unless a later step happened to meet it. So a second, wider grammar has a client on a fourth node try
the rows in every strength after each step. Its first 260 schedules found [a portal that saw a later row](bugs/taker-fetches-a-later-row.md) and
[a row that was held during a later wait](bugs/premise-is-judged-after-a-later-wait.md), and two differences that are left. In both, tidepool holds fewer locks:

- A commit's claims are all or nothing, so one that waits holds none. Otherwise a hot total would be closed to its readers for as long as any of its writers waits. This is a known issue.
- PostgreSQL keeps its lock on a row that it has waited for and that no longer matches.

    TIDEPOOL_FIRST_SCHEDULE=1000 TIDEPOOL_SCHEDULES=2000 cargo test --test cluster interleavings

## The errors that stay

| Where PostgreSQL has none | Why |
|---|---|
| 40001 for a row that has moved or been replaced | Rows lie at their primary keys, and an old version has no pointer to the next. Following a guess could change another row. |
| 40001 beside a LATERAL union | Its recheck would need the rows that it read for the old version. |
| 40001 after a partition's rewrite | Entering every partition in advance would make DDL on one stop the users of all. |
| 40P01 where PostgreSQL lets a row's waiter pass another | Waiters keep their order, so that none starves. |
