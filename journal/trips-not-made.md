# Five trips that need not be made

**Problem.** On 24 nodes `orm` sent 16.5 frames a transfer, and `browse` 30. The profile of the nodes' threads, in per cent:

| | Kernel | SQL and `txn` | Runtime | Transactions, cache, pages, transport | Allocation and copying |
|---|---|---|---|---|---|
| `orm`, 96 clients | 44 | 20 | 9 | 13 | 5 |
| `browse`, 144 | 40 | 20 | 8 | 14 | 6 |
| payday, pipelined, 1,440 | 22 | 22 | 5 | 25 | 13 |

No function of the shard passes 2%. Frames account for most of the kernel's share and the runtime's, so one is worth about 3% of `orm`. Tuning is worth less than a trip.

## Each by itself

Switches in one build, 24 nodes of one thread on 32 cores, 100,000 accounts, single runs of 2 s. The host kept up to a quarter of the time, and that
changed rates by more than any of this. So trust the frames. Each cell has them, then the rate, and the share that the host kept.

| Change | Case, clients | Without | With |
|---|---|---|---|
| Shared locks under a copy (`cache/src/local_locks.rs`) | `orm-references`, 120 | 21.1; 12,290; 6% | 16.0; 15,135; 2% |
| An id with its key's lock (`transactions/drawn_keys.rs`) | interactive payday, 192 | 11.4; 25,269; 5% | 10.2; 23,929; 7% |
| Reading a row back before its install (`node/src/fresh_rows.rs`) | `browse`, 144 | 28.2; 12,006; 3% | 26.2; 10,650; 10% |
| Those, nominations, and no homes for the coordinator | `orm`, 120 | 16.5; 15,390; under 1% | 15.4; 16,362; under 1% |
| | `browse`, 144 | 29.6; 8,659; 13% | 26.2; 10,650; 10% |

**No gain in rate is shown for the second and third by themselves.** In the one quiet pair, the nodes' CPU for `orm` fell by only 2%.

The fifth is the round trip at a transaction's end. One that had taken a job, or deleted and inserted one key, waited for *all* its installs.
It now waits only for those that a taker could pass. On 8 nodes with 16 clients and four busy cores, against `a10f0c9d`, sysbench went from 51.4 frames to 50.2
and `outbox` from 27.7 to 27.5. That is next to nothing. At a few hundred transactions a second installs have frames of their own, which those questions shared, and the newer build sends more heartbeats.
It was not measured on a busy cluster.

## The coordinator

It was 95% busy, and a draw took 0.9 ms where a lock took 0.4. With neither homes nor clients a draw took 0.4 ms, and it was still 87% busy, since it then batched
less. A node can't refuse its clients, so from twelve shards on it only has no homes. That by itself was measured only in a run that the host spoiled.
A thread of its own would have to read all the node's links, and was not built. Nor were several sequencers.

## Wrong guesses

- `browse` had lost 12% since the last release. A forwarded commit did not raise its shard's guess, so a client's read of its own write could be refused. We fixed
  that, and `browse` was as slow as before. **The cause is not known.** The share of `memmove` had nearly doubled,
  but the two builds that we profiled differed in link-time optimization too.
- A shard that slows down stops counting as busy, and then sends 21 frames for `orm` in place of 16, which keeps it slow. The threshold is now half as high. That was not measured by itself.
- Letting installs wait 9 ms for a ride in place of 3 gave 15.3 frames against 15.4 to 16.2. That is within the noise, and was not kept.

| Not built | Why |
|---|---|
| One message that visits all the owners of a request in turn | n + 1 frames for 2n, but n + 1 hops for 2. `browse` is at its limit on the p99 already. |
| An index's owner passes reads on to the rows' owners | The entries must come back too, so it saves a hop and no frame. A quiet index is copied anyway. |
| Index entries with no lock | A reader of the index would have to wait for the watermark. It would help only indexes that no one reads. |
| The record goes to the sequencer by way of its one claim | A frame in ten of interactive payday, for a commit that is past its line with a lock outstanding |
| A foreign key's check that waits for the same row's later lock | Two frames of `browse` and `outbox`, but a round trip more where no such lock follows. [Built later](frames-by-kind.md), with a habit. |
