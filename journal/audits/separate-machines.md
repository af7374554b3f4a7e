# Audit on separate machines, 1 January 2027

Made by someone who wrote none of the database, with the recorder and checker of
[the main audit](2027-01-01.md), which lists the promises.

**No run showed a lost commit, a wrong answer or a crash.** The first of three runs failed, through
[a fault of the recorder](#the-run-that-failed). The cluster was small: larger ones could not be had.

Eight virtual machines: four nodes of one core, three stores of two cores, and one for the clients.
Links were encrypted, and a round trip took 1.1 to 1.3 ms at the median. A *power cut* ends a
machine's processes without closing their connections, and drops every write that was not synced.

Two loads ran together. `tidepool-blackbox record` ran with its defaults. `tidepool workload run` offered
1,500 transfers a second on 300,000 accounts, and audited its own books. When sampled, the nodes were
about 90% busy. `tidepool check` ran after each run, and found no problem.

| Run | Commit | Seconds | Faults | Requests recorded | Transfers in the books | Unknown outcomes | The record | The workload's books |
|---|---|---|---|---|---|---|---|---|
| 1 | `50b93b9` | 265 | 18 | 80,040 | 28,379 | 57 | **failed**: `Live`, 36 times | right |
| 2 | `50b93b9` | 265 | the same 18 | 97,932 | 34,005 | 68 | every promise kept | right |
| 3 | `10ec7ec` | 125 | 10 | 51,509 | 19,095 | 32 | every promise kept | right |

## The faults

The waits are from run 2: the longest of any request to a node that was not hit. Under this load some
requests took over a second with no fault at all, so small figures say little.

| Fault | Lasted, s | Longest wait, s | Also in run 3 |
|---|---|---|---|
| Power cut of one node | 5 | 1.5 | yes |
| ... of two nodes | 5 | 1.8 | yes |
| ... of one store | 6 | 1.2 | yes |
| ... of all three stores | 4 | no transfer for 4.8 | |
| ... of every node and store, twice | 4 and 3 | no transfer for 6.7 and 5.6 | once |
| A node cut off from everyone | 7 | 2.4 | |
| ... from everyone but its clients | 7 | 1.8 | |
| ... from its peers only | 7 | 1.9 | yes |
| ... from the stores only | 7 | 1.7 | yes |
| ... in what it sends only | 7 | 1.7 | yes |
| ... in what it receives only | 7 | 2.2 | |
| A store cut off from everyone | 7 | 1.5 | yes |
| A node paused | 10 | 1.7 | yes |
| A store paused | 10 | 1.1 | |
| Clocks moved by an hour and then back: two nodes ahead, two behind, all stores ahead | 4 each | 1.2 | two nodes behind |

The clock jumps evicted no one. A record made from outside does not say when the faults were, so the
`Lease` and `Graceful` checkers had nothing to check. `Lease` was checked apart for run 2, against the
faults' times: in the five cuts that left a node its clients, it was sent 11,194 requests from 2.2 s
into the cut until its end, and none succeeded.

## The run that failed

In run 1, 36 requests had no answer after 90 s. Each was sent within 0.2 s of a power cut of its own
node. While the last 20 waited, the clients' machine still held their connections, the restarted
machines held none, and `tidepool_activity` showed no session. A machine that loses power after it has
acknowledged a request's bytes never says so. The recorder had no TCP keepalive, so it sent nothing
that could draw a reset.

So the test was wrong, and was replaced. The recorder's sockets now probe after 15 s and then every
5 s, 100 times, so within the 90 s only a reset can end a connection. A live node that sits on a
request still fails the audit. Two people who did not write the change checked that it is as strict.
Run 2 had the same faults, times, load, seed and limits. Runs 2 and 3 set the options through a
preloaded library; `crates/testing/blackbox` has since been given keepalive of its own.

Applications need the same: a keepalive or a timeout. [guarantees.md](../../docs/guarantees.md) now says so.

## Not tested

- Any commit after `10ec7ec`.
- More than four nodes or three stores, nodes with several threads, and data larger than the caches.
- Peak load, except for [one node's loss](../first-scaling-figures.md#a-machine-lost-at-peak), without the recorder.
- Torn blocks, and disks that lie about `fsync`. No missing `fsync` was planted to show that these
  power cuts would catch it. A sync takes under a millisecond here, so little is unsynced at any time.
- Clocks that drift. Only the time of day jumped, not the monotonic clock.
- Faults that overlap, lost or slow packets, slow, full or replaced disks, and a client's power cut.
- The aim that a store's failure delays no client by over 500 ms: this load's own waits were longer.
