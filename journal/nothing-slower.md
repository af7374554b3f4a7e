# Have the new mechanisms slowed anything?

Not beyond the noise. These runs compare plain release builds of `1c8a913c` (before) and `0c7e9c46` (after) on a machine of 32 cores. Every audit passed.
The later one still had `second_guesses` on, which has been turned off since.

## At full load

24x1, 200,000 accounts, 4 s after 1 s of warm-up. The builds took turns, and each cell has the three rounds in order. The nodes' µs are user and kernel together.

| Case, clients | Build | Thousands a second | p99 in ms | Nodes' µs |
|---|---|---|---|---|
| `payday`, 1,080 | before | 98.7; 91.8; 101.7 | 17.0; 18.1; 16.0 | 198; 204; 191 |
| | after | 96.7; 97.0; 105.9 | 17.0; 16.9; 15.2 | 191; 193; 183 |
| `payday-interactive`, 288 | before | 31.5; 31.8; 34.0 | 18.7; 16.4; 17.0 | 581; 572; 548 |
| | after | 31.8; 27.7; 33.8 | 16.9; 18.1; 15.1 | 570; 595; 539 |
| `orm`, 120 | before | 14.4; 13.8; 16.5 | 16.8; 17.7; 13.2 | 1,409; 1,413; 1,270 |
| | after | 14.6; 14.2; 16.0 | 16.1; 16.8; 13.7 | 1,378; 1,398; 1,282 |
| `journal`, 480 | before | 36.8; 38.9; 42.8 | 24.0; 21.3; 19.6 | 481; 466; 439 |
| | after | 36.4; 38.1; 42.4 | 23.4; 22.3; 19.9 | 484; 469; 435 |
| `other-stamps`, 288 | before | 35.1; 39.1; 41.7 | 25.1; 22.4; 24.7 | 503; 472; 451 |
| | after | 38.1; 35.5; 40.5 | 19.6; 23.4; 30.8 | 476; 497; 450 |

The first two rounds were noisy. The cores waited 46 and 54 s for the host, which kept up to 4% of a run, and 6% of the one at 27.7. In the third they waited 4 s, and it kept under 1%.
So a loss of a few per cent could hide here. `journal` was 1 to 2% slower in each round. `payday` took 4 to 5% less CPU in each.

## The stand-in for many machines

`benchmarks/run 'many-machines seconds=60' --shape 12x1 --round-trip-us 4000`, which offers 25,000 a second. One run each, and the host kept under 1%.

| Build | Done, a second | p50 in ms | p99 | p99.9 | Longest | Nodes' µs |
|---|---|---|---|---|---|---|
| Before | 24,988 | 41.9 | 250 | 351 | 525 | 228 |
| After | 24,978 | 42.7 | 299 | 423 | 752 | 221 |
| After, with `ranked_draws=off` | 24,989 | 44.2 | 195 | 299 | 605 | 224 |

With the relay off, the build no longer [falls behind](where-the-time-goes.md#one-machine-and-the-stand-in). That fits the guess that the relay was the cause, but no run had it on.
Ranked draws show no gain here, and the tail was shortest without them. Single runs can't tell whether that is chance, so repeat these two first.
