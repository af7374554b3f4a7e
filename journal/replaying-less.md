# Replaying only what may be lost

**Problem.** When a node died at 120,000 transfers a second, the others waited 1.65 to 1.95 s. The logs'
timelines put 1.2 s of that on its lease, and 0.4 to 0.7 s on the replay. Every survivor replayed all of
its last four seconds, though only one write in twenty-four had gone to a page that was lost.

| Option | Verdict |
|---|---|
| Open at once, and redo a page on first touch | Reasoned. The logs are by key and lie on all nodes, so each first touch asks everyone. And a client's next transfer touches a lost page within milliseconds anyway. |
| Let the owner drop an install that it knows to have | Reasoned. The routing and the messages remain, which are most of the cost. |
| Fence and replay while the lease runs out | Reasoned. It would hide the replay wholly, but a slow node would be fenced before it had had its second. |
| **Remember where each write was installed, and ask that node** | Built. It costs four bytes a write. |

A survivor vouches for all that was installed on it, except in pages that left it dirty. It lists those
by their fences, since a record knows its key and not its page. What is replayed is then the dead node's
log, the writes that went to it, those in listed ranges, and those above the watermark.

24 nodes, 15 million accounts, 1,440 clients, two kills each, on a busy machine:

| | Closed for | Longest wait |
|---|---|---|
| Replay everything | 1,114 and 504 ms | 2.42 and 1.78 s |
| Replay what no one vouches for | 217 and 278 ms | 1.48 and 1.54 s |

The rest is mostly reading the lost pages. Lazy recovery could save at most that quarter of a second, so
it was not built.

The simulator catches three of four bugs planted in this. It missed the fourth in 1,500 seeds: trusting
a write that an earlier replay had installed. That takes a page that moves with a lock, and two deaths
within one checkpoint lag. So that rule rests on the argument alone, and is kept blunt: only commits of
the era just ended are ever skipped.

## Dealing the dead node's log out

With [a short lease](leases-from-the-voters.md), the replay became a third of the wait. A profile of one on ten nodes showed the shard that read the dead node's log busy for 140 ms
of 177, the others for 70 to 90, and the stores' page threads for 30. So the reader now deals the entries out to all shards, and one more barrier says that all have dealt.
Letting each shard read a part from the stores was rejected by reasoning: each would first have to learn the sealed end, and the first untrimmed entry.

24 nodes on a quiet machine, one run each. Other work landed between the two builds, so this is not the change's gain alone.

| Closed for | One shard replays | Dealt out |
|---|---|---|
| A node killed, at 100,000 a second | 156 ms | 105 ms |
| The coordinator killed | 231 ms | 106 ms |
| A node silent | 222 ms | 99 ms |
| Eight nodes and a store silent | 511 ms | 353 ms |
| The coordinator killed, at 30,000 interactive transfers a second | 270 ms | 144 ms |

**Open.** Fewer than one request in a thousand waits up to 0.45 s longer than the rest, in both builds. The cause was [found later](faults-at-peak.md).
All the rest grows with the checkpoints' lag of 4 s, which was not varied.
