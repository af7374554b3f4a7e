# Models of ordered ids, lazy turns, lazy replay and the stores' register

**The problem.** Four planned mechanisms bear on safety, and their designs were only prose. Each now has a model in `crates/testing/models`, written before its code.
Each is safe within its bounds, and fails without any one of its safeguards. The safeguards are the list of what the code must do. This entry has what the prose lacked or had wrong.

## Ordered ids (`ordered_ids.rs`)

The lock and the draw go out together, and the coordinator stamps only the head of the row's line of drawers.

- **The next drawer may go at the first timestamp.** The design said "only a final timestamp lets the next one go". If the coordinator had to hear that a timestamp was final, a row would take one commit for each round trip, which is the
  limit that this is meant to end. It is enough that a place is good for one timestamp: a commit that needs another, because its early one was refused or its answer was lost, draws again or fails.
  A transaction whose client has heard its id should therefore ask for no early timestamp.
- **A draw need not wait for a holder.** It is enough that a holder's draw names its rows too, and that a writer which must wait for any lock gives its id up and draws again afterwards. Without the first, 8 commits before 7. Without the second, the two hang.
- A writer whose client has heard its id can't give it up, so a held commit is an edge for deadlocks. The search must leave out waiters that are about to leave, or it fails a client for a cycle that ends by itself.
- A second draw turns out everyone who has drawn since the first. They run again, or fail if their clients have heard.

Not modelled: reading the clock, sequences with a cache, and whether a writer that is turned out again and again gets through.

## Lazy turns (`lazy_turns.rs`)

- **A reservation keeps its place across an eviction.** The design had guards checked again, but not the order. If reservations return in any order, a later one commits past an earlier writer that is still open, which breaks promise 2. So a grant must carry a number that its node can give back.
- A COMMIT waits for the earlier reservers *before* it takes its shares of the turns. The model does so, and that wait then holds nothing new.
- Only the waits for turns can fail anyone, and they form no cycle among transactions that name their rows in one order. A cycle through a COMMIT's wait is common, though: one reader and one earlier reserver that then reads make one.
  It must be found at once, at the owner, and not by the periodic search.
- PREPARE needs its turns because a sharer can be doomed, and a prepared transaction must not be.
- An increment in doubt is judged with its turn against the committed row. If it then commits, it may doom an earlier sharer, which PostgreSQL would have served first. That is one more source of the rare 40001.
  Waiting for the earlier sharers first, while no turn is held, would avoid most of those.

Not modelled: a second unique key, whose lock can make a deadlock that PostgreSQL would not have, and draws.

## Lazy replay (`lazy_replay.rs`)

- **A page takes its pending writes when it arrives,** and not when it is asked for. A load that began in the era before would otherwise be served old.
- **An outline can be kept only if no pending write falls within it.** That its home has stayed is not enough: a dead writer's commit may never have been installed.
- A page that has taken a write must be dirty at once, or the log is trimmed from under it.
- Each recovery reads the logs of all former members, until they are trimmed. The list of pending writes dies with whoever held it.
- A survivor's word for a write ends when that write is replayed. The shortest failure needs three nodes: the writer, the owner that dies, and a bystander that dies next.
  The first version of the model had two, and so found nothing wrong without that rule.

Not modelled: which node holds the pending writes of a range, pages that move, retired leaves, and increments, which must be applied once.

## The stores' register (`register.rs`)

This model was replaced by one of [what was built](the-stores-register.md), which needs no trade.

The design said only that write-offs and returns are recorded in four seats. It needs no consensus: the register holds the stores' boot numbers, and merges them by maximum.

- **One new step is enough.** A store that serves, and stands in for a written-off peer, has been in every quorum since. It may *trade* its word: write off its partner in the register, and stand in for that one instead.
  The returning store then boots on that word, by today's rule.
- A boot takes its number from the register, and so learns of every trade.
- We guessed that a boot must ask the register again before it relies on a word, and that a trade must ask whether the absent store has returned. Neither is needed. A store returns beside one peer only after a trade, and a trade writes the other off.
  So it is enough that a trader stops when it finds itself written off.
- With three seats and quorums of two, an old disk loses a write in seven steps.

Not modelled: two trades that overlap (each must write before it reads), a change of the fourth seat, and Raft's own boot.
