# After DDL a node reads only what has changed, and keeps its plans

## The problem

Whenever the schema version rose, each thread [read and decoded every definition](catalog-cache.md). With 5,000 tables that took 33 to 41 ms,
for a CREATE TABLE or a mere LOCK TABLE, and payments waited. Each step of a migration also built the whole catalog again, so a long one was quadratic.

## Telling what has changed

Only the last was built.

| Option | Why not |
|---|---|
| Name the objects in the message that opens a table lock | A recovery loses such messages, so the whole reload stays as a common path. |
| A log with a counter | All DDL would commit in turn, behind one more lock that can deadlock. |
| A token for each range of ids, overwritten blindly | Tokens of ranges that have emptied never go. |
| **Unordered items, each under its own key** | Chosen. Whoever deletes old items lists them in a new one, so a reader knows if it has missed any. |

The items were first to lie among the definitions, where backups and standbys would carry them for free. But an older release's archive has none, and
a standby that applied it would change definitions unannounced. So they have a tree of their own, and a standby writes its own.

## Keeping plans

A plan's list of dependencies is not enough: it also rests on names that were *not* found, on overloads, on roles, and on other tables' foreign keys.
So the catalog itself notes what it is asked, at the two functions that all lookups pass. Notes for each plan would keep more plans, but every cache of
bound things would have to learn of them. Notes for each thread need no change outside the catalog: the stamp just stays.
The price is that a thread which has listed all tables, as for `pg_class`, loses its plans at the next change to any.

## What it gained

Two nodes with 5,000 tables, release builds, on a busy machine. Medians of 40. The three parts were not measured apart.

| | Before | After |
|---|---|---|
| Another node's next statement after CREATE TABLE | 33 to 41 ms, measured earlier | 1.2 ms |
| The same after LOCK TABLE | the same | 0.65 ms |
| Creating those tables, 500 to a transaction | not done in 150 s | 35 s |

What is left of the first two is a snapshot and one scan.

A wrong guess: that with one copy for a node, the bound on definitions could grow by the number of threads. Each thread still keeps the rows of
the system views that it has shown, so the bound stays.
