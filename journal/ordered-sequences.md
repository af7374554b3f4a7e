# Sequences keep PostgreSQL's order

**Problem.** Each node drew blocks of values, so ids were unique but not in time order. Applications lean
on the order: Formance's "latest move by id" gave the wrong balance for 11 of 21 accounts. The setting that
made a sequence ordered cost a commit on one row for each value, a few hundred a second for the cluster.

**Chosen: one dispenser at the coordinator**, stocked from the sequence's row by whoever finds it low
(`compute/txn/src/dispenser.rs`). A value costs one round trip, in a frame that is mostly going there anyway.

**Options that were reasoned and not built.**

| Option | Why not |
|---|---|
| Keep the counter at its page's owner, as an operation | It spreads sequences over the nodes. But a draw in a chain must wait for its predecessor's, and only the coordinator hears of those ([chains](passing-hot-rows-on.md)). |
| Draw first, and verify at the claims that no one came between | It saves a round trip for a cold row. A hot row would always fail and run again, and those transfers are the slowest 1%. |
| Draw when the timestamp is taken | The value is in the keys that must be claimed before that. |

**A big INSERT** would pay a round trip for each row. So a statement that has drawn four values in a row asks
for as many again as it has had. That leaves values over, and a gap where PostgreSQL has none: after 1,000 rows the
next id would be 1,025. The spare values are therefore *given back*, which the dispenser accepts if no one has drawn
since. The same call lets a transaction that runs again draw afresh without showing that it ran twice.

**What it costs.** A join or a leave empties the dispenser, so the sequence skips its stock: 32 values if it is
quiet. And the table's tail becomes a page that all nodes write.

**A draw that follows an ordinary lock** (`UPDATE ... RETURNING`, then an `INSERT`) can go early too, if we know that it is coming. So a
statement remembers after which of its transaction's requests for locks the draw came, and the next transaction asks beside that one.
The check of the floors is the same. In `outbox`, 97% of the second ids came that way, which is one round trip fewer of nine.
