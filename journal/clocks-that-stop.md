# Clocks that stop with their machine

**The problem.** A hypervisor may pause a machine together with its clocks. The node is evicted, resumes with up to 250 ms of its lease left, and
[answered reads from its cache](bugs/frozen-machine-served-stale-reads.md). Its writes are fenced.

**No local fix is whole.** To such a node, a request that was sent after its eviction looks just like one that was sent a moment before the pause. So either it
answers none before a message has gone out and come back, or it may answer that one wrongly.

**Wrong guess.** That only the node which serves timestamps answers without a round trip, so that only it need pay. A read by key takes no snapshot, and any node may have the page. The script showed the bug on another node at once.

| Option | |
|---|---|
| Each request waits for a grant that was asked for after it arrived | Sound, and needs no clock. Built, and measured below. Not kept. |
| The same, but only before answers that no logged commit has vouched for | It would spare pipelined transfers, and neither reads nor interactive transactions. Built later. |
| A peer's answer counts as that proof | It would spread the load. But the peer may have been paused and evicted too, and a lone node has none. Built later. |
| The lease also runs by the time of day | [Kept](bugs/lease-ignored-the-time-of-day.md). It is nearly free, and helps only from the moment at which the guest's time of day is set right. |
| The process's own clock takes in each step of the time of day | One place, but every timeout would fire at an operator's step, and a store would count leases out early. Not built. |

The first took 40 lines. A connection waited after each read of its socket, and the supervisor kept one extra renewal in flight for all who waited. The script passed four times in four.
Requests a second, in two runs of 3 s each, with three nodes and three stores of a debug build on four cores that had other work too:

| | Without | With |
|---|---|---|
| Reads by key, one client | 21,000 and 18,200 | 2,900 and 2,000 |
| The same, 32 clients | 17,300 and 21,200 | 1,700 and 6,500 |
| Pipelined transfers | 4,900 and 5,800 | 380 and 2,900 |
| Interactive transfers | 2,000 and 2,600 | 130 and 740 |

The runs differ widely, and a lighter message would do better. But the shape stays: the same three voters are then on the path of every request of every node, and a
voter that is slow delays them all. The brief asks for a lease, and for a rate that grows with the nodes.

## Confirmations

That left a wrong answer open, so the second and third options were built together (`compute/node/src/confirmation`). The third's flaw is mended by
asking only a peer that has a lease and is on *another machine*, by the kernel's boot id.

- Each frame says when it was made, and echoes the peer's latest such time: 16 bytes. So a statement that reaches another node needs nothing more. Nor does a commit.
- Any other answer waits for the next exchange. The question rides on a frame that goes anyway, or else goes to the nearest peer, whose link's reader answers without a shard.
- A node without such a peer asks its log's stores, which answer without a sync. One such question is in flight for the whole node.
- The voters are never asked, but each ordinary renewal counts too. So a guarantor that dies costs a wait of some 40 ms, and nothing need be sent again.
- Where most voters are on the node's machine, no one can evict it while that is frozen. Another node of the machine then stands in, so that benchmarks pay what a real cluster does.

| Also weighed | |
|---|---|
| Wait in each check of the lease | A pipeline would wait once for each statement, and each new path would have to remember it. At the socket it is once for each write. |
| Fail only the statement | Its output may follow a SET or a commit that can't be taken back. So the connection ends. |
| Spare an UPDATE of a row that the transaction holds | Its count can't be told from one that rests on the cache. Only BEGIN, ROLLBACK and refusals are spared. |
| A switch | It would only turn a promise off, so there is none. |

**The cost.** Release builds on 32 cores, three runs of 3 s each: medians, with ranges. The host kept 7 to 167 core-seconds from each whole run, so only the large differences
mean anything. Six nodes have three threads each, and the lone one 16. CPU is the nodes' and the stores', in µs.

| | Thousands a second, without | With | CPU without | With |
|---|---|---|---|---|
| Pipelined transfers, 384 clients | 51 (48 to 70) | 56 (29 to 64) | 262 | 270 |
| Interactive transfers, 384 | 27 (12 to 35) | 34 (28 to 35) | 526 | 473 |
| An ORM's transfers, 384 | 9.9 (9.8 to 10.6) | 15 (8.9 to 17) | 1,299 | 1,055 |
| Interactive transfers, 1 | 0.50 (0.50 to 0.57) | 0.39 (0.39 to 0.52) | 2,563 | 3,605 |
| Reads by key, 384 | 277 (275 to 377) | 301 (192 to 308) | 56 | 53 |
| Reads by key, 24 | 107 (90 to 114) | 61 (55 to 63) | 104 | 170 |
| Reads by key, 1 | 3.0 (2.6 to 3.3) | 2.8 (1.8 to 2.8) | 425 | 436 |
| A lone node's reads, 384 | 242 (237 to 273) | 268 (112 to 271) | 55 | 54 |
| The same, 24 | 84 (79 to 103) | 31 (29 to 39) | 77 | 186 |
| The same, 1 | 4.5 (4.3 to 4.8) | 2.3 (2.1 to 2.7) | 220 | 644 |

With many clients the cost is lost in the noise: seven reads share a frame, and a lone node makes one write for 40. Transfers gain no frame that shows.
Few clients that read from memory pay a whole round trip each, which no design can avoid. A lone node's pay one and a half, since they wait for the question in flight. Two in flight were not tried.

**Wrong guess.** That the simulator's stopped clocks would find a stale answer by themselves, once SQL's checks were on. In 17 seeds they found none, probably because a frozen node's clients soon wait for
some other node. An ambush that asks for a row which the session holds finds it in about every second seed.

## Receipts

The wait cost `orm` on 24 nodes [7% and four frames](cost-of-0.6.md). Its two UPDATEs change rows that it holds, so they are answered from memory, and each paid a question and an echo.
The table above says that such a count can't be told from one that rests on the cache. It can: everything from the cache comes as a reply of the engine, and the thread counts its replies.

So with the switch `receipts`, output needs no proof if no reply can have reached its connection since the last proof, it holds only counts of writes above zero, and the transaction stays open.
It then follows from the input, the table's definition and rows that a proof has covered. A frozen node may say `UPDATE 1` in a transaction that is already lost, and its COMMIT fails as before. That is all that changes.
A count of zero still waits, since no commit need follow it. The count is the thread's, so another client's reply can only make a connection wait in vain.

| `orm` on 24x1, by turns | Frames | Nodes' CPU | The host kept |
|---|---|---|---|
| Five rounds (the control) | 0.80 (1.04) | 0.92 (1.06) | 12% |
| Eight rounds | 0.85 (0.96) | 0.96 (0.98) | 21% |

That takes 18 frames to between 14.4 and 15.8, where 0.5 had 14.6. A third run, of which the host kept 44%, showed nothing. Reads from memory get nothing back: a row must wait for a round trip, and with few clients no traffic flows that could carry it sooner.

**Its second reader broke it, and it is deleted** (`1c8a913c` last had it). A client holds a row, its node is frozen and evicted, and another commits `n = 1` there.
The client then sends `UPDATE held SET n = n WHERE id = 2 AND n = 0`, and the node that has woken says `UPDATE 1`. A count is a read: it tells of the row, and that the client still holds it.
The holder of a mutex asks in just that way before it acts outside the database, and a COMMIT that fails later undoes none of that. No test of the statement can tell such a client from an ORM.
`frozen_machines` now asks that question, and failed with the switch on.

## Only the stores, and afterwards

Testers broke both halves of the rule. [Two frozen nodes confirmed each other](bugs/frozen-nodes-confirmed-each-other.md), and [one granted a lock](bugs/frozen-node-answered-its-waiters.md)
on a proof from before the wait for it.

**Who.** Any set of nodes can be frozen and evicted together, so no set of nodes is a proof. Only a quorum that every eviction must pass is: the voters, or the stores of the node's log.
The logs are spread over all stores, so those are asked. Guarantors, echoes and machine ids are deleted, and a frame is 16 bytes shorter.

**When.** After the output is made. `sql/pgwire/src/confirmation.rs` lists the exceptions.

| Also weighed | |
|---|---|
| Ask when the request comes, and again after any wait | It would hide the trip for a plain read of another node's page, and for nothing else: a lock needs the second question, and an answer from memory has no trip to hide it in. It asks in vain for each commit, and every kind of wait must remember to tell. Not built. |
| No exception for a logged commit | Each transfer would wait a trip more, and a commit could be left in doubt by a later eviction. |
| No exception for further rows | A dump would move 64 KiB for each round trip. |
| A peer that passes the question on with its own | Sound, and the stores would get fewer. It adds two hops, and brings the guarantors back. Not built. |
| Ask all three stores each time | Built first: 3.1 writes for a lone read, and 118 µs of the stores' CPU. Asking the two that answered first, and all again after each tick, makes that 2.1 and 66 to 87. A store that dies then delays one question by a tick. |

A question goes in a call of its own, so that it waits for no append's sync. A node has two in flight, or one for each 2 ms if the stores are farther. Those numbers were not tuned.

**The cost.** Debug builds, three nodes of one thread, three stores and the clients, all on two cores of a machine with a load of 60. Ranges of three runs of 3 s each. The counts are steady, and the rates only rough.
Writes are those of the nodes to any link, and each to a store is answered by one. All figures but the rates are for one read or transfer.

| | Round trips to the stores | A second, before | After | Writes, before | After | Frames to peers, before | After | Stores' µs, before | After |
|---|---|---|---|---|---|---|---|---|---|
| Reads by key, 1 client | 1, for one to a peer | 5,700 to 10,500 | 4,200 to 5,500 | 2.0 | 2.1 | 2.0 | 0.1 | 7 to 18 | 66 to 87 |
| The same, 24 | | 21,000 to 31,000 | 21,000 to 24,000 | 0.43 | 0.7 | 0.43 | 0.1 | 2 to 4 | 17 to 20 |
| The same, 192 | | 22,000 to 39,000 | 24,000 to 33,000 | 0.12 | 0.2 | 0.12 | 0.04 | 2 to 5 | 6 to 9 |
| Pipelined transfers, 48 | no more | 4,800 to 6,300 | 5,500 to 6,300 | 1.4 | 1.3 | 0.8 | 0.8 | 87 to 114 | 85 to 96 |
| Interactive transfers, 48 | 1 for each statement but BEGIN and COMMIT | 3,100 to 3,300 | 2,300 to 3,100 | 2.6 | 4.9 | 1.7 | 1.9 | 160 to 177 | 201 to 262 |

These reads were mostly of copies in memory. One that goes to another node now takes two round trips where it took one. Where the stores are spread over zones, a read waits for the nearest other zone.
