# What 0.6 costs

Plain release builds of the last release, `d6ca74a0`, and of `dee9c3b8` took turns on 32 quiet cores of an AMD EPYC, three times each. Both ran under the later one's runner, with their default switches. Every audit passed.

```sh
benchmarks/run 'payday clients=1080' 'payday-interactive clients=288' 'orm clients=120' 'journal clients=480' 'outbox clients=216' 'other-stamps clients=288' \
    --on PATH/target/release/tidepool --shape 24x1 --with 'accounts=100000 seconds=6 warmup=2' --no-system-calls
```

| A second (p99 in ms) | `d6ca74a0` | `dee9c3b8` | Change of the median |
|---|---|---|---|
| `payday` | 93,505 (24); 89,322 (24); 95,340 (23) | 110,020 (21); 107,834 (21); 115,350 (20) | +18% |
| `payday-interactive` | 35,268 (15); 35,473 (16); 35,263 (16) | 36,083 (16); 34,838 (16); 35,431 (16) | 0% |
| `orm` | 16,515 (14); 16,773 (13); 17,191 (14) | 15,425 (13); 15,560 (14); 16,156 (13) | **-7%** |
| `journal` | 41,222 (21); 41,631 (20); 43,729 (20) | 42,480 (20); 42,762 (20); 43,870 (19) | +3%, within the range |
| `outbox` | 18,269 (18); 18,043 (18); 18,044 (18) | 18,054 (18); 18,076 (18); 19,616 (17) | 0% |
| `other-stamps` | 29,718 (58); 29,094 (63); 30,028 (63) | 39,181 (26); 42,555 (22); 45,024 (24) | +43% |

| The nodes' µs for a transaction (user + kernel) | `d6ca74a0` | `dee9c3b8` | Frames, as medians |
|---|---|---|---|
| `payday` | 139 + 90; 148 + 96; 136 + 90 | 129 + 47; 134 + 49; 122 + 46 | 4.9 to 4.3 |
| `payday-interactive` | 290 + 234; 288 + 234; 289 + 235 | 288 + 228; 300 + 235; 297 + 231 | 7.1 to 7.2 |
| `orm` | 711 + 507; 701 + 504; 700 + 498 | 787 + 583; 766 + 581; 740 + 567 | **14.6 to 18.5** |
| `journal` | 348 + 107; 339 + 108; 334 + 104 | 349 + 106; 349 + 105; 335 + 100 | 10.8 to 10.8 |
| `outbox` | 626 + 392; 639 + 390; 654 + 404 | 654 + 391; 648 + 394; 612 + 363 | 19.2 to 19.2 |
| `other-stamps` | 307 + 229; 312 + 229; 306 + 220 | 283 + 174; 272 + 166; 256 + 158 | 9.9 to 8.3 |

The machine's cores waited for the host's for 4.3, 3.9 and 1.2 s in all during the old build's runs, and for 2.2, 2.0 and 0.5 s during the new one's. A run of all six cases took 82 s.

`payday` and `other-stamps` have won back most or all of [what the earlier fixes cost them](cost-of-all-the-fixes.md).

**`orm` is slower.** Each of its new runs is below each of the old ones. A transfer sends about four more frames, and takes 12% more of the nodes' CPU. They are [confirmations of its two UPDATEs](clocks-that-stop.md#receipts).

A queue's taker may now take one more round trip. `outbox` doesn't show it, in its rate or in its frames.

## From `abadae80` to `d277e0fb`

The same command and method, under the later one's runner. Every audit passed. The cores waited for the host's for 6.0, 4.3 and 0.7 s in the old build's runs, and for 3.5, 1.7 and 0.5 s in the new one's.

| A second (p99 in ms) | `abadae80` | `d277e0fb` | Change of the median |
|---|---|---|---|
| `payday` | 104,763 (22); 105,599 (21); 114,342 (20) | 111,309 (14); 113,095 (14); 121,372 (14) | +7%, within the range |
| `payday-interactive` | 34,824 (16); 33,760 (17); 35,760 (15) | 34,387 (18); 34,630 (16); 37,518 (15) | -1%, within the range |
| `orm` | 14,953 (14); 15,199 (14); 16,048 (14) | 15,793 (14); 16,889 (13); 16,838 (13) | +11% |
| `journal` | 40,611 (21); 40,417 (21); 41,812 (20) | 41,229 (20); 44,455 (19); 45,432 (19) | +9% |
| `outbox` | 17,308 (19); 17,989 (18); 18,417 (18) | 17,706 (19); 18,570 (18); 19,686 (17) | +3% |
| `other-stamps` | 38,789 (25); 39,577 (25); 39,753 (25) | 39,120 (26); 38,353 (29); 39,720 (28) | -1%, within the range |

| The nodes' µs (user + kernel) | `abadae80` | `d277e0fb` |
|---|---|---|
| `payday` | 136 + 50; 136 + 50; 125 + 46 | 132 + 47; 129 + 46; 118 + 44 |
| `payday-interactive` | 304 + 237; 313 + 240; 289 + 228 | 311 + 240; 306 + 234; 284 + 217 |
| `orm` | 796 + 597; 787 + 598; 743 + 565 | 707 + 595; 658 + 561; 666 + 555 |
| `journal` | 352 + 108; 352 + 111; 354 + 102 | 335 + 108; 320 + 103; 313 + 100 |
| `outbox` | 671 + 413; 653 + 400; 662 + 380 | 651 + 404; 637 + 388; 622 + 381 |
| `other-stamps` | 288 + 174; 284 + 175; 275 + 167 | 290 + 176; 287 + 179; 282 + 166 |

No rate lost over 5%. The p99 of `other-stamps` is a tenth higher, and `orm` still sends 18 frames. The host grew quieter as the runs went on, and the new build ran second in each pair, so the gains may be a little flattered.
