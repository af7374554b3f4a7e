# Rows that change their key

**Problem.** A row is stored under its primary key, so changing the key is a delete and an insert. A
READ COMMITTED statement that had found the row, and then locked its key, saw a deletion and skipped
the row without a word. It also took any other row under that key for a newer version. Reading the
code showed a worse case: the search for a deleted parent's children would skip a child that moved,
and leave an orphan.

Only the chosen design was built. The others, and all costs here, were reasoned and not measured.

| Option | Why not |
|---|---|
| A hidden identity in each row | Every insert pays, and it doesn't tell a move from a deletion. |
| A forwarding record, to follow the row as PostgreSQL does | Someone must remove it when no snapshot needs it, and a key can be left many times. |
| Looking for the row under other keys | Nothing says which row it is. |
| Reading the key just before its last write | That is no registered snapshot, so the version may be gone. One more update hides the gap. |

**Chosen: a deletion of a key that never had a row.** The engine already remembers a deletion for
exactly as long as an older snapshot lives, and a lock reports when a key was last written. So whoever
takes a row from its key also deletes a *mark*: the key plus one byte, for "moved" or "deleted". It
lies beside the row, no scan sees it, and it goes away by itself. A statement asks for the marks only
if its lock finds the key changed. A mark holds no new key, so a move gives 40001, as PostgreSQL does
for a row that has moved to another partition.

**A wrong guess.** I first meant to mark only moves, and inserts over a transaction's own deletion,
which would have cost most tables nothing. But if one transaction deletes and another inserts, only the
first knows: the insert may be a claim that reads nothing. So deletions are marked too, at about the
cost of one more index entry. That would halve the rows that a transaction can delete, so at first it
stopped marking deletions once it had written 1 MiB. That traded a wrong answer for a limit, and
needlessly: what bounds a big DELETE is the memory of its slots, and a mark needs no slot, since its
own transaction never reads it. It is now a note on the row's slot that becomes a write at the commit.

**By primary key**, a statement took no snapshot and simply waited for the key. So it updated a row
whose insert was uncommitted when it began, or one that matched only afterwards, and NOWAIT would fail
on rows that it couldn't see. Now it asks without waiting, which is still one round trip, and if the
key is held it runs as any other statement does. A contended lock thus costs three more round trips
before the wait, and one after it if the row has changed. Increments at first still waited, since
waiting is part of their claim or reservation. Now the owner refuses one that the committed row turns
down, whoever holds the key, and the statement runs the ordinary way.

`together/row-identity.txt` is played against PostgreSQL and across three nodes, and
`unlike/moved-rows.txt` has the cases that give 40001.

**Later.** The audit's clients change primary keys in autocommit statements, and expect no error while
a node leaves. Two of them met on one row just then, one got this 40001, and the audit failed. So a
transaction that can still be run again unseen now is, as after a recovery.

**Increments that wait for a deleter** took the next row under the key for their own. They must not pay
for waiting behind updates or FOR UPDATE, which is what hot rows do, so the owner has to know a deleter
from those. A deletion now takes a lock mode of its own, and the owner refuses the increments that wait
for it or behind it; they run again the ordinary way, with a snapshot. A DELETE after FOR UPDATE pays a
round trip for that. I also thought of having the owner answer "no row" when the deleter installs. But
the lock outlives a rollback of the deletion, so the install would have to say so too, and a refused
commit has no way to tell its second run. Neither was measured.

**A deleter that is quicker than the refusal.** A holder could delete the row, insert another and commit
before a refused waiter had its snapshot, and the waiter then updated the new row. Now the owner holds
the deletion back until the waiters that it turned away have queued again, or four rounds have passed.
That can only cost time. The other way was to tell the waiter which version it had waited for, and have it
look for a mark above that. But no snapshot keeps such a mark, and a pruned one could make a statement skip
a row that was only updated, which is worse than the defect.

**Four rounds were a race, and not a rule.** With half a second of lost packets, or a second run that had to wait for another row, the deleter
gave up and the waiter took the new row. So did a waiter whose place in the queue went with an eviction. Now the wait only spares a 40001.
The answer is decided by a timestamp, at which the awaited row is known to have had the key (`Awaited`): a mark above it, and not above the
statement's snapshot, gives 40001. I had rejected that above because no snapshot keeps the marks. Two things answer it. A waiting request
pins its timestamp at each round, as a snapshot does, for no message. And "can't tell" is an error, never a skipped row.

| Option | Why not |
|---|---|
| The deleter waits for ever | A cancelled waiter never comes back, a second run has another id, and an eviction forgets the count. |
| The owner answers "no row" at the deleter's install | A refused commit runs again from the start, and must be told all the same. |
| No wait at all, and UPDATE 0 from the timestamp | A second run's earlier SELECT would show the new row that its UPDATE then fails to find. |
| A snapshot before every wait | Three round trips for each writer of a hot row, and no chains. |
| A flag in each version that says "replaced" | A new stored form, to say what the marks say. |

The timestamp is the later of the row's last write, which the owner reports when it finds the row busy, and the newest that the waiter's shard had
heard of. After an eviction a lone waiter has only the second, so a row that was replaced in the round before its statement gives a needless 40001.
A request that asks again after an eviction, or after a wait for an earlier row, carries the timestamp, and the owner looks at the marks beside the row: two lookups, and only if the row has changed.

I first had every repeated request carry it. The simulator then turned away increments that had waited long on a page with other deletions. One that
has only heard "busy" has been in no queue, and is no different from one that has arrived later.

Marks are now looked at with one `Peek`, where it took a lock and a release.

## Following the row

The second run had a later snapshot, which clients could tell ([the bug](bugs/waiter-for-a-new-key-ran-again.md)). The options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Always 40001 | Right, but programs that change keys in autocommit statements have never had to retry. |
| Run again only if no one could tell | That needs all that the request has read, and the rows that it has not reached yet. |
| A stored forwarding row | Rejected above, since someone must remove it. |
| **The new key is part of a mark's key** | A deletion goes away by itself, and a scan can list the deletions in a range. |

My first objection to forwarding, that a key can be left many times, is met by putting the transaction and its step into that key. Each forward then has its own timestamp, and they can be ordered.
The marks for the last two moves, and the comparison of a moved row with its twins, are gone.

A plain deletion still leaves one mark that keeps only its last time, since a forward for each would double the cost of a DELETE. So a deletion after a move may hide one before it, and that gives 40001.
An intent has no room for a forward, so a mover that spills leaves a mark which says so.

**Easy to miss.** When rows take each other's keys, a statement comes to a key at which it has already written *another* row. It took that for a row that it had dealt with. A slot now remembers when the version under its write was committed.
