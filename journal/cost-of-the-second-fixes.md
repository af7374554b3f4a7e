# What the fixes of locks, the feed and the binder cost

`757b0a59` against `3dfb2467`: plain release builds on a quiet machine of 32 cores, run alternately, three times each. The command was
`benchmarks/run payday journal-hot 'tpcb scale=10' payday-interactive --shape 6x4 --with 'accounts=100000 clients=96 seconds=5 warmup=2'`.

| Case | Before, a second | After |
|---|---|---|
| `payday` | 36,166; 36,241; 36,881 | 35,664; 35,674; 36,197 |
| `journal-hot` | 18,704; 18,370; 19,778 | 18,233; 18,688; 18,466 |
| `tpcb` | 14,275; 14,838; 15,244 | 14,487; 15,414; 14,720 |
| `payday-interactive` | 25,849; 25,802; 25,726 | 26,360; 25,675; 26,017 |

Payday lost about 1.5% in each pair. The others are within their noise. None of these has a slot, an audit trail or a queue, where the fixes add most work.
