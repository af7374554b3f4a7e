# Ids are ordered where they are drawn

**Problem.** An application may rely on ids that are drawn after a row's update committing there in their order. So a draw turned the transaction's increments into locks,
and a busy payer's transfers went through a [chain](passing-hot-rows-on.md). With round trips of 10 ms and busy payers, a plain `bigserial` gave 28% of the rate of one with `CACHE`.

**Chosen.** The draw leaves those rows in escrow, and gives the transaction a *rank*. The coordinator stamps the sharers of a row in the order of their ranks
(`coordinator/ranks.rs`, `transactions/ranking.rs`). A transfer takes three round trips: its reservations beside its draw, its other claims beside its timestamp, and the log.

| Option | Verdict |
|---|---|
| Draw with the timestamp, and check at the claims that no one could tell | One reader of a busy page refuses every such timestamp, and each refusal is a second run and a gap. Reasoned. |
| Draw first, and reserve with the commit | As many trips. But a wait for an account would then come after SQL has seen the id, and so be a second run. Reasoned. |
| **Reserve beside the draw, and stamp in rank** | Built. A wait for an account costs only a second draw. |

## Where the code differs from [the model](models-of-the-fourth-design.md)

- **Safety is a comparison, and not the line.** Each row has the newest rank that was stamped on it, and an older one is refused. Holding commits back only makes that rare.
  So a hold may end for any reason, such as a slow node, and a rank may have a second timestamp unless it has been overtaken. In the model a place is good for one.
- **A waiter steps aside, and keeps its id.** It loses that only if a later drawer of its row commits meanwhile. So no hold is an edge for deadlocks.
- **Holders don't name their rows.** A ranked reservation overlaps only with its like, and an early draw must be later than the page's floor, as before. So whoever locks the row and then draws, reads the clock,
  or adds to it without drawing is before or after all of its sharers, and nothing changes for them. The model lacks increments that draw nothing, or draw first. If those shared the row, one could commit a higher id past a ranked one.
- **Ranks end with their epoch,** and no one registers again. No client has heard of them, so they run again.
- **A second draw, a read or the clock** makes a ranked transaction run again with locks. A habit of its first statement keeps that rare.
- **Rows go by a hash of 16 bits,** so the coordinator has one array and one queue, and forgets nothing. A collision orders two transfers that needed no order.

## What failed

The first version lost 3.8% of its ranks, and kept only 18% of its early timestamps. A loser's releases counted as looks at the fee's page and the history's tail. That refused the others' early timestamps,
which lost more ranks. No client has heard of those locks, so they now leave no trace (`Locks::Unheard`): 0.3% are lost, and 99% kept.

## For a client that has heard its id

Lazy turns need three things more, and none changes the order's rule. Such a rank must not be overdue or step aside, since its refusal would be an error. Its holds are then edges for deadlocks:
`Ranks` knows each commit's predecessors. And it must ask for no early timestamp, and register again in a new epoch.
