# What failures cost, measured

Four one-thread nodes and three stores on one busy machine, 6,000 transfers a second offered by 64
clients, one run each with `benchmarks/measure`. Every audit passed.

| Fault | Longest wait of any client | Nodes evicted |
|---|---|---|
| the control plane's leader killed, then restarted | 23 ms | none |
| the leader paused for 3 s (twice) | 25 ms, 55 ms | none |
| a node killed | 1,468 ms | that one |
| a node stopped with SIGTERM (twice), in that second | 12 ms, 39 ms | none |

In the run with SIGTERM, waits later grew steadily to 1.6 s, from a second before the first store
was restarted. See `resting-event-loops.md` for the likely cause. A whole rolling restart was
[measured later](first-figures.md#operating-under-load). A test shows that it costs no recovery
and no error on another node.

**Two holes that the first design had.**

- The simulator found that a leader that was cut off and deposed took every lease to be over, and on
  reconnecting told all nodes so; they all surrendered. A refusal now waits for a confirmed round
  like a grant, and time without a quorum counts against no lease.
- A node that reached one store of three kept its lease, though it could neither commit nor let go
  of its locks. I found this by listing partial cuts. Every voter now acknowledges each request, and
  a node that hears fewer than two stops renewing.

A third, a node that is cut off only from the logs, the pages or a later group of stores, is the
subject of `losing-the-stores.md`.
