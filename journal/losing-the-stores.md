# A node that has a lease but no log

**Problem.** Leases, logs and pages travel on separate links, and with more than three stores to
separate machines. A node that lost only its log kept renewing. Its commits hung with their locks
held, and since they had timestamps, the watermark hung too. Found by listing partial cuts.

The options were reasoned; only the last was built.

| Option | What decided |
|---|---|
| Stop renewing when an append is a second late | When the stores' disks stall, every busy node would be evicted, and the recovery would wait for the same disks |
| Let the leading store judge, from its own lanes | It knows nothing of other groups, or of the paths to other stores |
| Ask the peers | A new message, and a node that is cut off from peers too has nobody to ask |
| **Each renewal says how its node fares; the leader compares** | One byte in a message that all nodes send anyway |

**The hard part is the edges of an outage for all.** At its start an idle node has not noticed yet,
and would count as a witness against a busy one. So there are three states, not two: a witness must
have had its answers within 250 ms, idle links call every 500 ms, and a complaint takes 1.5 s. At
its end one node reconnects before another, so whoever was lost with no witness gets 2 s more.

**A huge commit looks like a cut**, since nothing is answered while it travels. A node allows a
second for each 8 MiB that it has in flight.

**Staying out.** A backoff alone would have stalled the cluster for two seconds in every six. The
node needs an incarnation to call a lane at all, so it uses its dead one: "fenced" is an answer too.

**Left as it is.** If every node has lost some group, none is a witness, and none is evicted.
