# A row's locks cost the same in any crowd

**The problem.** Escrow exists so that thousands can share a row, but the row kept them in flat lists. About thirty places walked those, so a crowd cost its square or its cube, and the owner lost its lease
([the bug](bugs/crowd-at-one-row-stops-its-owner.md)). Profiles named two functions. Mending those would have moved the collapse to the next.

## Holders, waiters and bookings

| Option | |
|---|---|
| A counter for each question | Not built. Whether a holder is in the way depends on eight of its fields and six of the request's. Each rule would be written twice, for one holder and for the counts |
| **Index by kind** | Chosen. A member's *kind* is all that the rules ask of it but its name and amounts. A rule is a test of a kind, and a crowd has only a few. One type, `Roster`, serves all three lists |

Up to 16 members are a plain list, of which a row's first holder is inline, as before. The running sum of reservations is gone from the row: it could only be subtracted from loosely, and so was made afresh for
each request that it refused. A crowd keeps exact tallies, with a count for each floor and ceiling.

Waiters join runs and cohorts in the middle of the queue. So they have ranks with room between them, and one that finds no room goes to the end.

**Upgrades** may all pass each other, and whether one fits depends on its amounts, so no index finds the next. A wake gives up on a kind after eight have had to stay, and the next report tries all.
To stop at the first that must stay would have made deadlocks that are none.

## Reads

| Option | |
|---|---|
| A read waits for a mark in the order of grants | Enough for brief holders, but each open one must still be asked, by each read |
| One question for each node | Not built. The node would have to find, and bind, all its transactions that hold the row |
| Later reads join the questions that are under way | Wrong: an answer holds only for reads that came before it was asked for |
| **Rounds** | Chosen. From 64 writers on, one round at a time asks them all, for every read that came before it began |

## What it gives

A debug build, on six cores of a busy machine. The figures of 0.6 are the testers'.

| | 0.6 | Now |
|---|---|---|
| 9,000 adders and 1,500 readers | The owner exits | 21,000 increments a second, and as many reads |
| 29,000 adders | The owner stands for seconds | 30,000 a second |
| 3,000 upgrades: the longest wait at another table | 5 to 15 s | 0.05 s |

## What is left

- A release still grants a whole queue in one step, a round asks all writers in one, a report visits all waiters, and a move sends them all. Each is linear, and none is cut into parts.
- A SERIALIZABLE commit's check, and a taker from a queue, still list a crowd's holders each for itself.
- No run has had more than 29,000 clients at one row.
