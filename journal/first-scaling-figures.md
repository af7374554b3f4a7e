# The first figures from separate machines

These figures are of earlier builds, whose nodes had a channel for each pair of threads and waited out the lease after a crash.

| Target, on nodes of 4 cores | Result |
|---|---|
| 150,000 transfers a second on 24 nodes, pipelined | 270,300 |
| The same with a function | 265,700 |
| The same, interactive with `deferred` increments | 129,300: **missed**. With the default, 6,600 |
| The same with a machine lost at peak | held when pipelined, with waits of up to 2.8 s; other styles not run |
| 1.6 times for each doubling from 6 to 12, 24 and 48 nodes | 1.61, 1.73 and 1.71 times |
| At most three round trips in a row for a pipelined transfer | two |

**The network is slow, and the waits show it.** The machines are virtual, and their traffic goes through
tunnels that run on their own cores. An idle round trip took 1.3 ms at the median at first, and 2.2 to
3.2 ms later, with a p99 of 3 to 10 ms. Under load, one to the stores, with its sync, took 8 to 21 ms. Some
machines lost over a third of their processor time to other tenants. So it took hundreds of clients a node
to reach these rates, and no run at 150,000 a second had a p99 near 20 ms.

## Throughput

Release builds with default settings and `--cache-mib 6144`; three stores of 8 cores; the load on 18
machines of 4 cores (16 for `ad12424`). Links are encrypted, and clients' connections are not. Each row is
a new cluster with 30 million accounts, and three short runs: 6 s, after 4 s of warm-up (1 s for the
default interactive style). Clients send as fast as they are answered, so waits include queueing. Every
audit passed. The waits are the worst of the three runs.

| Nodes | Style | Clients | Commit | The runs, transfers a second | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 6 | pipelined | 3,600 | `d2bb524` | **97,107**; 103,863; 103,064 | 35 | 91 |
| 12 | pipelined | 7,200 | `d2bb524` | 183,421; 166,731; **156,503** | 42 | 122 |
| 24 | pipelined | 14,400 | `d2bb524` | 295,421; **270,280**; 282,939 | 49 | 143 |
| 48 | pipelined | 28,800 | `ad12424` | 481,426; 463,966; **462,058** | 58 | 191 |
| 24 | function | 14,400 | `d2bb524` | 300,226; 289,552; **265,657** | 49 | 153 |
| 24 | interactive, `deferred` | 21,600 | `d2bb524` | 131,694; **129,283**; 130,728 | 160 | 421 |
| 24 | interactive, default | 240 | `d2bb524` | 6,711; **6,609**; 7,162 | 25 | 609 |

At 150,000 a second offered to 24 nodes, p50 was 24 to 32 ms and p99 49 to 91 ms, second by second.
With only 18 clients, p50 was 7 ms and p99 17 ms (`1d48afd`).

**Other runs, and worse ones.**

- 48 nodes with the load on only 8 machines did 390,748, 382,122 and 396,225, which is 1.41 times 24 nodes.
  Half of each wait was then spent outside the commit.
- 24 nodes on `ad12424` did 272,083 and 304,272. A machine failed by itself in the third run, which was
  stopped before it had a result or an audit.
- With 300 clients a node in place of 600, on `1d48afd` without link-time optimization, 24 nodes did
  185,400 to 193,300, and 6 nodes 57,700 (one run, 3 million accounts).
- The gain from 6 to 12 nodes meets its target by less than the runs differ.

**What limits it** is the tunnels. In the samples taken, a node's machine was about half idle, and in
pipelined runs its tunnel took more CPU than the node. A `deferred` transfer is five exchanges with its
client, and more clients only lengthened the queues. The default interactive style holds a hot row's lock across its client's
round trips, as PostgreSQL does, so the hottest row sets the rate of all.
[The journal](separate-machines.md) has what was tried.

## Round trips in a row

Counted from the design, and checked against the nodes' counters: a commit waited 0.1 to 0.7 ms on
average for its timestamp, and an interactive transfer made 3.1 requests for locks, one of them local.

| Style | With the client | Inside the cluster |
|---|---|---|
| pipelined, function | 1 | 2: the claims beside the timestamp, then the log |
| interactive | 5, or 6 with a fee or a total | 4 or 5: one for each `UPDATE`, and two to commit |

## A machine lost at peak

150,000 pipelined transfers a second were offered by 9,600 clients for 22 s, and one of the 24 nodes was
cut off without a sound. Clients gave a connection up after 4 s. Both audits passed.

| | `1d48afd` | `d2bb524` |
|---|---|---|
| Transfers a second, over the whole run | 150,047 | 149,934 |
| Longest wait for a transfer that succeeded | 2.8 s | 2.7 s |
| From the cut until the backlog was gone and p99 as before | 8 s | 5 s |
| Unknown outcomes, one for each client of the lost node | 400 | 400 |
| Failed | 0 | 19 |

On `d2bb524`, thousands a second from just before the cut: 149, 136, 11, 79, 232, 234, 208, 152, 150.
The 19 came after its last second, when a second node lost its lease (see below). They had been turned
away there, and then seem to have called the lost machine until they timed out, 6.5 s in all.

## Faults that were not planned

- **Nodes were evicted on four occasions with no fault injected**, besides the machine that failed. Two were
  just as thousands of clients hung up, and involved that same machine, which could not reach the stores
  for about 2 s. The other two, one during a load of accounts and one between runs, are unexplained. All
  rejoined, and the audits passed.
- **Once the wrong nodes were evicted.** As complaints about that machine came in, three of its peers were
  condemned in turn, and the cluster of 12 did not serve for 8 s. Six of them went to the replay. The rule has [changed since](who-gives-way.md).
- **Single transfers waited up to 13 s** in some first runs after a load. The likely cause was a long walk
  along an index that was growing from empty (`compute/cache/src/survey.rs`), which `5ca099a` shortened. The
  three first runs since then had a longest wait of 1.4 s.

Planned faults are in [two](audits/separate-machines.md) [audits](audits/release.md#on-separate-machines).

## Nodes with many threads

The runs above had several members in each process. Now each thread of a node runs a shard, and the node has one lease
and one link to each other node ([the design](../crates/app/server/src/node/README.md)).

Only 18 machines were to be had for that design, so **a million transfers a second has not been tried**. These runs are from just before
`14ae2b3`, with a stale compiler profile: nodes of 4 cores, three stores, seven machines of load, a round trip of about 3 ms, 5 million accounts, and 600
clients a node. Each was 5 s after 3 s of warm-up, and every audit passed.

| Nodes | With `CACHE 1000` | p99, ms | Gain, worst over worst | With ordered ids | p99, ms | Gain |
|---|---|---|---|---|---|---|
| 2 | 46,529; **44,891**; 48,608 | 48 | | 39,705; **37,641** | 56 | |
| 4 | 84,366; **77,848**; 78,646 | 53 | 1.73 | **61,720**; 63,067 | 72 | 1.64 |
| 8 | 139,372; **134,205**; 141,555 | 71 | 1.72 | **92,684**; 96,921 | 97 | 1.50 |

**One account in every transfer** (the case `journal-hot`, 200,000 accounts, 5 or 6 s). PostgreSQL 15 ran on a store's machine, with one copy.

| | Clients | Transfers a second (p99, ms) |
|---|---|---|
| 8 nodes | 96 | 3,250 (50) |
| | 384 | 8,322 (74); 8,450 (73); **7,238** (123) |
| PostgreSQL | 8 | 961 (21) |
| | 48 | 1,351 (136); 1,270 (156) |

**No healthy node was evicted**, in these runs or when machines were made to stall under 15,000 transfers a second. One that was cut off for about 0.5 s
stayed, one that was cut off for 1 s lost its lease, and the oldest, which lost 45% of its packets for 6 s, was evicted twice. The other nodes' clients
waited up to 3.7 s, which is over the aim of 3. [The journal](who-gives-way.md) has the rule.
