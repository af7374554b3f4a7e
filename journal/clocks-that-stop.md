# Clocks that stop with their machine

**The problem.** A hypervisor may pause a machine together with its clocks. The node is evicted, resumes with up to 250 ms of its lease left, and
[answered reads from its cache](bugs/frozen-machine-served-stale-reads.md). Its writes are fenced.

**No local fix is whole.** To such a node, a request that was sent after its eviction looks just like one that was sent a moment before the pause. So either it
answers none before a message has gone out and come back, or it may answer that one wrongly.

**Wrong guess.** That only the node which serves timestamps answers without a round trip, so that only it need pay. A read by key takes no snapshot, and any node may have the page. The script showed the bug on another node at once.

| Option | |
|---|---|
| Each request waits for a grant that was asked for after it arrived | Sound, and needs no clock. Built, and measured below. Not kept. |
| The same, but only before answers that no logged commit has vouched for | It would spare pipelined transfers, and neither reads nor interactive transactions. Not built. |
| A peer's answer counts as that proof | It would spread the load. But the peer may have been paused and evicted too, and a lone node has none. Not built. |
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
voter that is slow delays them all. The brief asks for a lease, and for a rate that grows with the nodes. If stopped clocks are to be covered, start from the second option.
