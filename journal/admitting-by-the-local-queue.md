# Admitting by the local queue

**The problem.** On separate machines, admission held transactions back at nodes that were 30% idle. A thread counted as saturated once it was awake for three quarters of its time, waits for a core included.
Its limit then fell towards what it ends in 30 ms. Wherever a transaction takes longer than that by its round trips alone, the limit falls until the thread sleeps again. So it settles at three quarters of what it could do.

**How we knew.** A model of one thread with 3,000 greedy connections, which runs the real controller (`admission/tests.rs`). A transaction is four steps of 25 µs, with three round trips between them.

| Share of the thread that is used, at a round trip of | 5 ms | 20 ms | 50 ms |
|---|---|---|---|
| As it was | 1.00 | 0.74 | 0.70 |
| Saturated only if the local queue is long | over 0.95 | over 0.95 | 0.75 |
| A floor of what waits elsewhere, plus 30 ms of work | 1.00 | 0.95 | 0.78 |
| The same, smoothed over 100 ms | 1.00 | 0.85 | 0.73 |
| **The limit moves by a share of the local queue** | 1.00 | 1.00 | 0.84 |

**The choice.** The length of the local queue comes from Little's law: the time for which steps wait behind each other, over the time that has passed. The limit falls by a twentieth of that queue's excess, and grows by a share of 30 ms of work.
Neither step depends on how many transactions wait elsewhere. At short round trips nothing changes: a transaction stays for 28 ms, as before.

**Wrong guess.** We thought that a floor would do. But steps that are a share of the whole limit grow with the round trip, while their effect comes later, so the limit swung, and clumps of transactions went round with gaps between them.

**Not tried.** A floor of twice the least latency seen, as in BBR. It needs a probe to forget a long one, and without that, a spell of lock waits would leave the limit high for good.

**What is left.** A transaction stops counting against the limit after 100 ms, which keeps the queue out of deadlocks. Beyond that, as at round trips over 30 ms, a sixth of the thread is still unused.

## On a real cluster

The release build of `dee9c3b8` ran on one machine with 32 cores, with the switch off and then on, in three rounds. Every audit passed.
**The host was busy**: the cores waited for it for 341, 301 and 228 s in all, in rounds of about 90 s. Each run has the share of time that the host kept.

```sh
export TIDEPOOL_SHORTCUTS=local_queues=on    # or off
benchmarks/run 'workload clients=6000 hot=0 then=payday/cached-ids.sql seconds=8 warmup=3 brief_audit=yes' --shape 3x1 --round-trip-us 15000 --no-system-calls
benchmarks/run 'orm clients=3000 modest=24 accounts=200000 seconds=4 warmup=4' --shape 24x1 --no-system-calls
```

| At a round trip of 15 ms: a second (p99 in ms, host's share) | Off | On | Gain |
|---|---|---|---|
| Round 1 | 15,863 (503, 9%) | 18,150 (573, 6%) | 14% |
| Round 2 | 16,153 (514, 8%) | 17,331 (523, 8%) | 7% |
| Round 3 | 23,130 (409, under 1%) | 26,072 (373, under 1%) | 13% |

The switch gained in each pair, and in the only quiet one too. There the three nodes used 2.2 cores without it and 2.3 with it, so they were still not full.

| The flood | A second | Modest clients' p50 in ms | Their p99 in ms | Host's share |
|---|---|---|---|---|
| Off | 4,692; 10,275; 4,320 | 1,338; 19; 395 | 5,284; 3,420; 4,297 | 23%; 10%; 28% |
| On | 3,470; 8,212; 8,143 | 4,476; 53; 130 | 9,131; 3,414; 4,336 | 37%; 14%; 14% |

These figures follow the host's share, and say nothing about the switch. Light clients waited for seconds either way, which a quiet machine must confirm or refute. So the switch stayed off at first.

## The verdict

**A fault in the measure.** Only the time in clients' steps counted as waiting, and a thread spends about as much again on its shard and on other nodes. So the queue was taken for half its length,
and a flood's transactions stayed twice as long as intended. The model had no such work; it has now. The measure is now the queue during the steps, times the share of the time that the thread is awake.

| | Off | On | The host kept |
|---|---|---|---|
| *Before that fix* | | | |
| The flood on 24x1: a second | 11,582; 12,098 | 6,592; 7,647 | 0% off, **13% on** |
| Its modest clients' p50 (p99), ms | 10.5 (84); 9.6 (128) | 25 (3,196); 18 (166) | the same |
| A flood of 400 on 2x1, four cores: modest p50 (p99) | 36 (131); 27 (59) | 25 (45); 30 (55) | 0% |
| Every transfer at a hot row, 600 clients on 3x1, by turns: rate | control 0.92 | 1.10 | 2% |
| 2,000 clients on 2x1 at 15 ms, four full cores, by turns: rate | control 1.13 | 0.94 (0.72 to 1.15) | 0% |
| [The stand-in](a-stand-in-for-many-machines.md): a second | 13,987 | 17,212 | 21%, 13% |
| *After it* | | | |
| A flood of 3,000 on 6x1: the others' p50 (p99) | 15 (85) | 14 (34) | 15%, 0% |
| The flood on 24x1, by turns: rate; p99 | control 1.04; 1.13 | 1.06; 0.70 | 29% |
| The same, in separate runs: a second; modest p50 | 4,840; 5.4 s | 5,248 and 5,314; 9.5 s | 44 to 49% |

**It is on,** for its gain at long round trips, and because no flood lost by it on a quiet host. The old rule was kept behind the switch until the flood on 24x1 had met one, [as it now has](#the-flood-on-a-quiet-host).

**What every busy run shows.** A modest client that sends ten a second stops pausing once a transaction takes over 100 ms. It then counts as greedy, and waits for seconds, under either rule.

## The flood on a quiet host

The release build of `d277e0fb` ran the flood's command above, off and on in turn. The cores waited for the host's for under 0.4 s in each run, and every audit passed.

| | A second | p99 in ms | Modest clients' p50 (p99) in ms |
|---|---|---|---|
| Off | 16,800; 15,770; 15,132 | 282; 323; 699 | 10.6 (42); 10.1 (51); 10.1 (60) |
| On | 17,046; 16,066; 16,098 | 285; 303; 300 | 10.1 (39); 10.4 (45); 10.5 (42) |

The switch costs neither rate nor waits here, so it is deleted, with the old rule. The modest clients sent 223 to 230 a second with it, and 243 to 246 without. That difference was not traced.
