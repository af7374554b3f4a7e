# What helped on separate machines, and what did not

The machines are those of [scaling](first-scaling-figures.md): 24 nodes of 4 cores, here with one million
accounts unless stated. These are single runs of 4 or 5 s, and the same settings varied by a tenth.

**Problem.** With 30 million accounts, 1,920 clients got 101,000 transfers a second, and half of every
machine was idle. A round trip that took 1.3 ms on the idle network took 4 to 6 ms inside a commit.

**A wrong guess: too many packets between nodes.** The network is tunnelled, and the tunnels took twice the
CPU that the node did. So I made the event loops rest for a fixed time, and sent frames by the relay,
switching every 5 s during one run of 3,600 clients (an early form of the relay, with three round trips).

| Rest | none | 0.5 ms | 1 ms | 2 ms | 3 ms |
|---|---|---|---|---|---|
| direct, thousands a second | 120 to 124 | 120 to 127 | 110 to 117 | 99 to 108 | 97 to 101 |
| by the relay | 105 to 119 | 107 to 126 | 110 to 112 | 101 to 108 | |

The relay cut a node's TCP segments to a third, and bought nothing. The pacing stays as it was.

**The relay is now used only on loopback**, unless `--relay always` is given. On `1067470` and `1d48afd`:

| | direct | by the relay |
|---|---|---|
| pipelined, 3,600 clients | 123,000 | 113,300 |
| pipelined, 7,200 clients | 178,800 | 161,600 |
| interactive `deferred`, 14,400 clients | 99,000 | 77,600 |
| interactive `deferred`, 21,600 clients | 111,100 | 109,500 |

It trades system calls for a hop, and here a hop is what is dear. It also sends every node's traffic
through one machine.

**Threads hardly matter here.** With 7,200 clients and the relay, one thread did 187,400 and four did
161,600, minutes apart. With one thread the loop was 60 to 90% busy in the interactive style, so the
default of one for each core stays.

**More clients did help**, since nothing was short of CPU: the same cluster did 101,000 with 1,920 and
172,000 with 4,800. That stops for the interactive style. Once a statement waits 40 ms, the kernel's delayed
acknowledgment becomes a packet of its own. With 36,000 clients the nodes sent 1.7 packets for each that
they received, and throughput was no higher than with 21,600.

**One generator could not offer the load**, because its machine's tunnel was full at about 60,000 packets
a second each way. Separate generators can't check that the stored transfers are exactly the acknowledged
ones, and their percentiles don't add up. So `tidepool workload run --machines` shares one run.

**Single commits waited until the load ended**, up to 13 s, in some first runs after loading. I blamed the
network, and then the sequence. The nodes' histograms showed a few commits on each node, which fits neither.
By reading, not by tracing: while an index grows from empty, a new leaf's link is often still on its way, so
an operation that meets it starts a survey, and that walked up to 256 leaves at one hop each. On loopback
this takes milliseconds. Now a survey for few operations walks four leaves for each, and then tries fresh
routes. Three first runs before the change showed waits over 10 s, though most did not; none of the three
since did.
