# Increments don't hold their row

**Problem.** A bank has a few rows that many transfers change: a fee account, a branch's total, an employer on
payday. An exclusive lock is held from the update until the commit is durable, which is two hops and a sync. At
2 ms that is 500 updates a second, however many nodes there are, and the target is 3,000. In
[the baseline](baseline.md), 24 nodes did a twentieth of what one PostgreSQL did.

| Option | Verdict |
|---|---|
| Have the application split the row, or route its clients to one node | The promise is that any node runs any transaction of an unchanged application. |
| Collect the changes on each node and merge them now and then, as Doppel does | No node can check for funds, and every reader waits for a merge. |
| Add blindly, as FoundationDB's atomic operations do | No check for funds. |
| Release the lock before the sync (controlled lock violation) | Works for any update, but the row is still held across hops, and commits come to depend on each other. Taken up later, for rows that are read. |
| **Escrow** (O'Neil, 1986; IMS Fast Path) | Chosen. |

`SET balance = balance - 30`, when nothing reads the result, is *reserved* at the row's owner. It is admitted if the
table's CHECK, the statement's WHERE and the type's range hold however the other reservations end. With a balance of
100 and a floor of 0, three such debits are admitted at once. A fourth waits, since it would succeed only if one of them
rolled back. Sums don't depend on their order, so the installs can arrive in any.

**How it differs from Oracle's lock-free reservations.** There a column must be declared `RESERVABLE`, and the row is
still locked, and its block fetched, at the commit. Here the planner finds the increments by itself, and the page
stays where it is.

**When reservations may overlap** was the hard part. PostgreSQL makes a second writer wait for an open transaction, and
applications can see that. So by default they overlap only among transactions whose commit is already in hand, such as a
function or a pipeline, where no client can tell. `tidepool.increments` can turn that off, or extend it to open
transactions.

**Measured** on 24 nodes ([the three modes](placement-modes.md)): about 1,100 transfers a second with locks, and 83,200
with escrow, with pages travelling in both. The runs differ by other commits and by their clients too. With operations
travelling, one account in every transfer cost 3 to 8%.

**A wrong guess.** We took the blind increment to be how ledgers are written. Many record the balance after each entry,
which reads the row, and for those the first version was no faster than PostgreSQL. `benchmarks/ledger` has kept that
in view since.
