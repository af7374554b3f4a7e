# A planner that leaves Raft its thread

**The problem.** 204 idle stores in three zones had 28 elections in 40 s. Every 100 ms the leader tried each store for each seat, and compared zones as strings.
That kept the thread which sends Raft's heartbeats busy for 161 ms at a stretch, and up to 519. Without zones it took 7 ms, and there was no election.

| Change | What it is for |
|---|---|
| Plans, removals and the check for a settled map run on another thread | No plan delays a heartbeat, whatever it costs |
| A queue for each zone, by seats (`planner/candidates.rs`) | It finds the same successor by a look at one store of each zone, and not at 300 |
| A seat whose holder is within one of the fewest, and alone in its zone, is passed over | An even map needs no search |
| A digest of what a plan goes by (`planner/changes.rs`) | A cluster at rest plans every 5 s, for sizes that drift, and not ten times a second |

They were timed only together, with `benchmarks/run 'many-stores seconds=30'`: 300 stores on one 32-core machine, in the `quick` profile. The stores alone took about 20 cores, and the host kept 5 to 8 more.

| Run | Founding | Elections in 30 s at rest | Steps of over 2 ms, on all five voters |
|---|---|---|---|
| 1 | 62 s | 0 | 8, of 18 ms in all |
| 2 | not done in 115 s | | |
| 3 | 58 s | 0 | 4, of 10 ms in all |

A step is the thread's processor time between two sleeps (`tidepool_control_long_steps_total`).

**What is left.** The goal was no step of over 2 ms, and what the few that remain do is not known. Neither is why founding takes so long. The runs were ended before the case's
second part, a store's death, which has run only with 60 stores.
