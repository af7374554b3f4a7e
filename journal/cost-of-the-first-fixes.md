# What the first fixes after `69d893fa` cost

`69d893fa` and `2a196461` ran alternately, three times each, on a quiet machine of 32 cores: `benchmarks/run --shape 6x4 --with 'accounts=100000 clients=96 seconds=5 warmup=2'`.
Every audit passed. The runs are short, so only large differences count.

| Case | Transactions a second, before | After | Server CPU for each in µs, before | After |
|---|---|---|---|---|
| `payday` | 35,317; 36,017; 35,129 | 37,840; 35,836; 34,403 | 438; 433; 442 | 420; 441; 455 |
| `payday-interactive` | 25,959; 25,542; 24,876 | 25,393; 24,438; 25,460 | 648; 669; 669 | 669; 684; 676 |
| `payday`'s statements in a pipeline, with a Sync after each | 16,755; 17,052; 16,348 | 16,752; 15,226; 15,234 | 562; 557; 581 | 634; 684; 660 |
| `journal-hot` | 18,280; 18,934; 19,318 | 19,060; 18,397; 18,630 | 976; 961; 948 | 958; 990; 989 |
| `tpcb scale=10` | 14,789; 14,823; 15,088 | 15,059; 13,717; 13,920 | 1,106; 1,113; 1,080 | 1,091; 1,181; 1,152 |

The pipeline takes 17% more CPU, probably since [each Sync now sends its answers](bugs/answers-out-of-turn.md). `tpcb`'s median is 6% lower. That may be noise: its two
slower runs also waited twice as long for the host's cores. `month-end scale=20`, which loads, indexes and updates two million rows, was no slower.
