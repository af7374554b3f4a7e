# Several members in one node

**Problem.** Four nodes of eight threads did 110,500 transfers a second where 24 nodes of one thread did
130,000. A node's host ran on one thread, and that thread was full while the SQL threads were a quarter
busy ([one host, many threads](one-host-many-threads.md)).

**My first plan** was to move socket calls, encryption, encoding and wake-ups to other threads. A profile
of the host's thread ended it. Reading sockets took 7%, decoding 4%, encoding 3% and waking others 4%.
Nearly all the rest was the protocols' own work: searching pages, the lock table, folding versions, much
of it waiting for memory. Moving everything movable might have gained a fifth. It was not built.

**Options, reasoned and not built.**

- Lock the cache by parts, so that any thread runs any operation. The state machines would no longer be
  the ones that the simulator tests.
- Put the transactions on one thread and the pages on another. That is a factor of two at best.

**Chosen: one process runs several hosts**, and each joins the cluster as a member. No protocol changed,
so every argument and every simulated seed still applies. A process that dies is several members dying
at once, which the control plane already gathered into one recovery. The members share the listening
sockets, the list of clients and the reports (`app/server/src/node/mod.rs`).

**How many.** Commit `1d48afd`, on three machines of 8 cores that also held the stores (in memory) and
480 clients. One million accounts, one run of 3 s on each machine.

| | Transfers a second, by machine | p99, ms | Nodes' CPU a transfer, µs |
|---|---|---|---|
| 1 node, 6 threads, 1 member | 39,100; 38,500; 25,300 | 54 to 66 | 53 to 73 |
| 2 members | 54,600; 52,600; 40,800 | 24 to 32 | 56 to 73 |
| 3 members | 63,600; 69,000; 61,400 | 18 to 19 | 58 to 65 |
| 6 members | 71,500; 88,400; 67,800 | 15 to 20 | 58 to 75 |
| 6 nodes of 1 thread | 73,900; 87,000; 62,200 | 13 to 20 | 58 to 78 |

I had expected a host and two SQL threads to be the best group, because fewer members send fuller
frames. It saves little CPU and leaves threads idle. So on one machine the default is three members for
every four threads. Elsewhere it is one for every three, because a node can't know at its start whether
it has two peers or fifty, and the links grow with the square of the members.

**What it costs.**

- Clients of one node that keep to their own rows no longer find all those rows local.
- Ids from a sequence are no longer in order within a node once several clients are connected. A new
  client goes to the first of the least loaded threads, so clients that come one by one meet one member.
- Each member has a log in memory and buffers, for which 96 MiB is taken from the cache.
- Members of one process still talk through sockets. With four nodes that is a quarter of the frames.

**Tested** by `tests/cluster/members.rs`, and by two audits of 40 faults each on `7cf00be`, with two and with
three members in each of three nodes. Both kept every promise.
