# 180 stores, and a history that is generated

**The question that only many machines can answer.** 3 TB needs about 180 small stores, and one machine runs 45 at best. Do that many start, carry 150,000 transfers a
second beside 300 GB of history, and get through a node's death, a store's loss and a cold start?

**A second.** One machine is full at about 130,000 a second. Does each doubling of the nodes, from 6 to 48, give 1.8 times as much, and where do they pass PostgreSQL?

**The answers.** They start and get through the faults, now. They carry 89,000 a second, not 150,000. A doubling gives 1.5 to 1.95 times, and three nodes, the fewest that were tried, pass PostgreSQL
in every style. The figures are beside [those of the next run](three-terabytes.md#earlier-figures). It took 277 core-hours.

## The generator

Loading 300 GB through SQL [took 20 minutes](three-hundred-gigabytes.md). Written straight into pages, a transfer costs 0.8 µs and 24 to 28 bytes, and 36 machines wrote 46 million a second.
More jobs on each were no faster, and the slowest machines finish last. One machine rehearsed only 20 million transfers.

## What broke with 180 stores

| Seen | Change | After |
|---|---|---|
| No leader of the control plane lasted half a second. Idle, a store's machine was 37% of a core busy, a node's 80% and a voter's 117% | Heartbeats within circles, Raft among the voters only, and quiet idle links | 17%, 40% and 81% |
| 20,000 to 24,000 transfers a second: each thread had a link to each store, and a packet held one read | One link for a node's pages, whose writes wait for company; a read asks two stores | 58,000, and 89,000 with more clients |
| After a store's loss, healthy ones were written off while the map went round, and healing took 13 s | The map goes only to those who lack it, twice a second at most | 7 s |

Two more needed 48 nodes: a stall for good when all shards asked for a sequence at once, and [blocks that were too small](bugs/blocks-too-small-for-their-queue.md). The second fix has not run at that size.

## What lost

*Try spacing a node's writes to its peers by the round trip*, as is done for pages. On 46 nodes: 255,000 a second without, and 277,000 or 286,000 with two settings. Single runs differ by as much.

## What is left

- **Ordered ids** do 52,000 a second on 24 nodes and 96,000 on 46. The build that the day began with did 160,500 on 48 others, when it did not stall. Two guesses, neither tested:
  the times for filling a batch are too short for this network, or the tenth of all commits that are forwarded holds up the rest.
- **Half the rate of [the first runs](first-scaling-figures.md),** at every size. The build that the day began with did 241,000 on 48 nodes, so these changes are not the cause. Those runs had three stores, link-time optimization and other hosts.
- **A store's logs have one thread.** It takes 35% of a core at 255,000 a second on six stores, so it was left.
- **New logs don't avoid a silent store.** They move after 3.3 to 4.4 s, and have two copies until then.
- **Healing** goes at 130 MiB/s into one store under load, where 200 is wanted.
- **The simulator** has no more than twelve stores, and no shared links for pages. Ordinary tests cover growing past twelve, and healing there.
