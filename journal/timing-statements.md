# Timing statements that speculate

**Problem.** `pg_stat_statements` must cost a transfer next to nothing, cover the whole cluster, and be
right although a pipelined statement returns before it has done anything, and may run twice.

| Option | What decided |
|---|---|
| One table for the node, as PostgreSQL has | Every thread would write the cache lines of the same five statements |
| Counters in the prepared statement | They vanish when a plan is dropped, and other threads can't read them |
| **A table for each thread, whose entry the prepared statement keeps hold of** | A call costs one reading of the clock and one lock that no one else wants. A reader sums the threads and the nodes |

**Naming a statement.** PostgreSQL's parser can make a fingerprint and a normal form, but parses the text
again for each, which a statement that is not cached would pay every time. And its normal form keeps
some constants. A small lexer does both in one pass, and removes every constant, so the same text is
safe for the log.

**Reruns.** Counting at the end of each statement would count a wrong guess twice, and show every
pipelined UPDATE at two microseconds with the waiting nowhere. So samples are held until the rerun
point has gone, and the wait of an implicit commit is added to the last one.

**Sizes.** Scanning a table is exact but takes hours at 3 TB, and counters in the tree would make the
root hot. The stores' index already counts the pages of each section, and a section belongs to one
tree, so the sum is at hand. It is a checkpoint behind, so a small tree is read instead.

**What it costs.** In one profile of three nodes running transfers, counting took 0.4% of their time, and all readings of the clock,
for whatever purpose, 0.9%.
