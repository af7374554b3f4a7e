# Whom DDL makes run again, and how

**The problem.** `UPDATE fees ...; INSERT ...` binds the INSERT before it has the row. PostgreSQL would bind it after the wait. So the definitions are a premise, which was
"the cluster's schema version has not risen". [That kept a convoy alive](bugs/ddl-keeps-a-convoy-alive.md).

## Whom

| Option | |
|---|---|
| By the table locks that a transaction has entered | Wrong. It enters none for a function, a role, or a name that it has looked up in vain. |
| Load the catalog, and compare stamps | A commit would hold its claims through that load, and readers wait for claims. |
| By the topics of each plan | Exact, but plans share layouts and scopes that were worked out for other plans. A missed topic is a wrong answer. |
| **By the topics that its thread has asked about** | Chosen. The stamp has that set already, and cached plans rest on it. The node checks with no message. |

So DDL on one table can still make the writers of another run again, if their thread uses both. So can any DDL of its database for one that leads a chain, since
it answers for followers on other threads. That has to be harmless, which is the second half.

## How

| Option | |
|---|---|
| A run that only increments gives up its place | Clients can tell: `queueing/ddl-costs-no-place.txt`. |
| Keep the place with an empty reservation, which others can share | Two second runs that then need the row itself would deadlock. |
| **Keep what it keeps today, and ask for the rest as the first run did** | Chosen. No second run joins a queue for increments as a locker. |

A reservation from the first run counts until the end, so the second may be refused for what fits. It then takes an ordinary lock on the row, which it holds already.

Transactions a second, with 180 clients on one row, syncs of 5 ms, and a COMMENT on that table ten times a second. The machine was crowded, and the new build had debug assertions, so compare only within a cell.

| | Before a hold of 1 s, and after: old | New |
|---|---|---|
| One function call | 7,083 and 2,379 | 8,345 and 8,573 |
| COMMIT sent apart | 797 and 110 | 492 and 476 |
| After an earlier statement | 926 and 104 | 515 and 684 |
| A chain | 7,395 and 6,997 | 5,934 and 5,327 |

**Wrong guess.** That it was enough to allow escrow in a second run. That run did not speculate either, so each increment became an exclusive reservation.

**Left as it was.** Increments that get a row together, and all run again, keep no place on it. A locker behind them then goes first.
