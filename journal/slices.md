# Slices, and a map that moves them

**Problem.** Stores came in fixed groups of three. A dead one was never replaced, logs and Raft stayed on the first group, and growing took a restart of every node.
The [models](healing-stores.md) had shown how a seat may change hands. [The stores' README](../crates/storage/store/README.md#the-map) says what was built.

| Question | Chosen | Rejected |
|---|---|---|
| What is a slice on disk? | Nothing: one journal and one index for each lane, with boot numbers for each slice | A replica for each slice needs almost no new protocol, but syncs once for each, and old stores would have to be rewritten |
| How many? | One on three stores. Otherwise about two of logs and four of pages for each store, by doubling, which moves nothing | A fixed number costs three stores a sweep and a fence for each |
| Where is the map? | Raft orders the versions, and every journal saves the newest | In Raft alone, a cold start would rest on the voters' disks, which may be old |
| Who plans? | A function of the map and the heartbeats, on the leader | A plan with state would have to survive elections |
| How is a live store's seat moved? | The successor inherits its boot | A boot needs both peers, so one death during a rebalancing would stop the slice |
| Without zones, who shares a slice? | The same threes as before, when the stores come in threes | Scattering heals from more sources, but any two deaths at once then stop some slice |

Logs heal after 3 s and pages after 15. Logs are small, so that does what choosing another slice for a new log would have, and a log's slice stays a function of its number.

## Wrong guesses

- **That a successor's boot is like any other.** Its empty disk uses up the slice's one bad disk. So beside a peer that is itself booting, it must also sweep the former holder.
- **That a former holder is harmless once it has heard.** It can forget. Wiped, and beside peers that have not heard either, it boots and serves on, while its heir has the same seat.
  A thousand seeded storms had not met that. The model `inheritance`, written after the code, found it at once. The first fix made the heir wait for a peer's word before it *served*,
  and a scenario on the real code still lost an entry. It must wait before it *claims*.
- **That "has lost nothing" can stay one flag for a store.** One unacknowledged log entry, lost for good, held up that store's every handover. It is now asked of each slice.

## Figures

On three stores at 3,000 payments a second, in three rounds on a busy machine, `a10f0c9d` and this cost the stores 109 to 132 and 115 to 123 µs a payment.
Appends were 0.44 to 0.46 and 0.44 to 0.47, and syncs of the logs 1.28 to 1.32 and 1.26 to 1.39.

`benchmarks/run dead-stores --shape 6x1`, on 32 quiet cores at 4,000 payments a second, rebuilds 590 MiB on three of the five survivors:

| `--catch-up-mib` | Seconds | MiB/s for each of the three | Worst second's p99 meanwhile |
|---|---|---|---|
| 100, one run | 2.5 | 79 | 6 ms |
| 200, two runs | 1.2 and 1.9 | 162 and 104 | 8 and 11 ms |

So the default is now 200. Those times include the handover. Nothing larger has been timed, nor more stores.

Six stores of `a10f0c9d`, and three that it or `0f2cabe1` had grown to six, were killed under load and then sixteen times more in the first seconds of this build. The books and `tidepool check` passed.
