# The fixes and the transport, measured against the last release

**Commits.** Before is `b21c7457`: the last release, `0f2cabe1`, without its stale compiler profile. After is `659d3fbf`, 113 commits later, with
[the handover](handing-over-at-commit.md), [the savings of frames](fewer-frames.md) and the fixes. Each was built with `cargo build --locked --release -p tidepool`.

**Method.** A fresh virtual machine with 32 cores (AMD EPYC) ran the two in turn, before first, three times each. The runner of `659d3fbf` drove both:

```sh
benchmarks/run CASE --on it=PROGRAM --shape SHAPE --with 'seconds=3 warmup=1 clients=CLIENTS accounts=100000'
```

The case with `hot=100` also had `--round-trip-us 200`. All 36 runs passed their audits, with no errors. Each cell lists the runs in order, and CPU is the nodes', for a transaction.

| Case, shape, clients | | A second | p50, ms | p99, ms | User µs | Kernel µs | Stolen, % |
|---|---|---|---|---|---|---|---|
| `orm`, 24x1, 96 | Before | 15,020; 15,873; 15,306 | 5.90; 5.54; 5.76 | 12.96; 12.31; 13.72 | 659; 637; 644 | 664; 636; 647 | 0.1; 0.0; 0.1 |
| | After | 15,453; 14,148; 15,760 | 5.81; 6.38; 5.72 | 11.78; 12.13; 10.51 | 691; 738; 716 | 550; 594; 557 | 0.1; 0.4; 0.1 |
| `payday-interactive hot=100`, 24x1, 48 | Before | 1,243; 1,279; 1,309 | 11.71; 11.05; 11.19 | 97.08; 95.96; 98.90 | 961; 866; 841 | 1,295; 1,281; 1,220 | 0.0; 0.0; 0.0 |
| | After | 1,676; 1,599; 1,702 | 12.63; 13.09; 12.42 | 79.36; 79.41; 71.33 | 822; 936; 900 | 1,251; 1,259; 1,152 | 0.0; 0.0; 0.0 |
| `orm`, 6x4, 96 | Before | 15,484; 17,244; 16,882 | 5.84; 5.23; 5.36 | 11.63; 10.77; 10.68 | 614; 577; 592 | 512; 472; 478 | 1.8; 0.1; 0.1 |
| | After | 16,785; 16,865; 16,396 | 5.37; 5.38; 5.46 | 10.89; 10.63; 11.67 | 659; 654; 668 | 407; 408; 421 | 0.1; 0.1; 0.2 |
| `payday-interactive`, 24x1, 192 | Before | 27,553; 29,119; 30,318 | 6.34; 5.99; 5.73 | 13.73; 13.08; 12.65 | 325; 315; 316 | 394; 372; 365 | 1.0; 0.0; 0.1 |
| | After | 29,668; 29,311; 28,598 | 6.00; 6.07; 6.25 | 11.22; 11.33; 11.38 | 352; 343; 361 | 329; 339; 341 | 0.0; 0.1; 0.1 |
| `payday`, 24x1, 1,440 | Before | 124,764; 108,546; 134,942 | 10.61; 11.56; 9.94 | 26.05; 32.02; 23.25 | 101; 103; 91 | 40.9; 41.6; 37.0 | 0.0; 0.0; 0.0 |
| | After | 115,869; 116,439; 107,102 | 11.45; 11.26; 11.43 | 26.60; 29.45; 36.94 | 114; 112; 113 | 42.8; 41.8; 42.8 | 0.1; 0.0; 0.0 |
| `browse`, 24x1, 144 | Before | 13,085; 13,757; 13,655 | 10.28; 9.91; 9.98 | 22.07; 17.57; 17.52 | 912; 875; 888 | 752; 717; 716 | 0.1; 0.0; 0.1 |
| | After | 11,524; 12,008; 12,032 | 11.93; 11.60; 11.55 | 22.19; 18.80; 18.95 | 1,070; 1,047; 1,063 | 705; 719; 708 | 0.1; 0.1; 0.1 |

The host was quiet. In each pass of about 55 s, the whole machine waited for processors for 4.37, 0.40 and 0.70 s before, and 0.77, 1.20 and 0.87 s after.
With the delay, an idle round trip took 531, 413 and 435 µs before, and 414, 483 and 482 after.

## What they show

Changes are between medians.

- **The hot case is 31% faster,** and the ranges are far apart. Its p99 fell from 97 ms to 79, and its p50 rose from 11.2 to 12.6.
- **`browse` is 12% slower,** and every run after is below every run before.
- **User CPU rose by 11 to 20% in all five cases without the delay,** with no overlap of ranges. We have not looked for the cause.
- Kernel CPU fell by 14 and 15% for `orm`, and by 9% for interactive payday. The rise in user CPU cancels most or all of that, and their rates are within 1%.
  On 24 nodes their p99 fell by about 1.2 and 1.7 ms.
- Pipelined `payday` is 7% slower, but that is inside the range before, so a loss of rate is neither shown nor excluded.

## What they don't

**Is the handover a loss?** There is no sign of it in the rate. The fall that [three earlier pairs](handing-over-at-commit.md) showed, while the host kept 4 to 11% of the time,
did not recur on a quiet host. But these builds differ by 113 commits, so the gain can't be credited to the handover, and other gains could hide a loss from it.
The baseline differs from those pairs' too, and their round trips were shorter (135 to 288 µs added), where the handover has less to save. The switch of `0c161b1c` on a quiet host would settle it.

- `journal` (576 clients) and `tpcb` (192) were planned, and skipped in every pass, which had a limit of 60 s.
- Frames, system calls and the stores' CPU were not captured: our summary found nothing under the names that it asked for, and the full results were not kept.
- These are three runs of 3 s at one count of clients, on one machine. They are not scores: `payday` and the hot case are above a p99 of 20 ms in every run, and `browse` is in one of each build.
- The release as it shipped, with its profile, was not measured. Nor was PostgreSQL.
