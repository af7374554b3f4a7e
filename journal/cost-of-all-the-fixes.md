# What all the fixes after `69d893fa` cost

Plain release builds took turns on 32 quiet cores of an AMD EPYC, three times each. Every audit passed.

```sh
benchmarks/run 'payday clients=1080' 'payday-interactive clients=288' 'journal clients=480' 'feed clients=1200' 'month-end scale=20' \
    --shape 24x1 --with 'accounts=100000 seconds=6 warmup=2'
```

| A second (p99 in ms) | `69d893fa` | `81a8fa57` | Change of the median |
|---|---|---|---|
| `payday` | 107,001 (22); 120,214 (19); 119,688 (19) | 91,828 (24); 94,027 (24); 96,307 (22) | -21% |
| `payday-interactive` | 36,676 (15); 37,300 (16); 37,573 (16) | 35,988 (15); 36,087 (15); 37,824 (16) | -3% |
| `journal` | 42,207 (20); 43,566 (19); 42,082 (22) | 41,670 (20); 42,363 (20); 40,998 (21) | -1% |
| `feed`: payday with a slot | 107,943 (29); 114,167 (24); 115,282 (23) | 84,537 (36); 86,175 (36); 78,009 (43) | -26% |
| An UPDATE of two million rows, in seconds | 1.47; 1.28; 1.24 | 1.02; 1.01; 1.03 | -20% of the time |

A transfer that has waited for a row takes a round trip for each of its later writes, so that it never has to run again. With 1,080 clients on 100,000 accounts, one in thirty finds a row busy.

In `payday` the nodes' CPU for a transfer rose from 110 + 45 µs (user and kernel) to 141 + 91.
We did not find out why the kernel's share doubled. With a slot, the consumer's median lag fell from 1.6 to 2.1 s to 0.5 to 0.6 s, at the lower rate.

**Wrong guess.** That 96 clients would show what the fixes cost. [Two](cost-of-the-first-fixes.md) [earlier](cost-of-the-second-fixes.md) measurements found 1.5% at most in `payday`, since so few clients seldom meet.
With 1,080 the first run showed [a convoy](bugs/one-waiter-slows-every-chain.md).

## More cases

`69d893fa` and `44acc789` took turns as plain release builds on 32 quiet cores, with `--shape 24x1 --with 'seconds=3 warmup=1'`. The banks had 100,000 accounts, but 50,000 for `other-*`, 10,000 for `bank-call`, and scale 24 for `tpcb`.
In the last run of `44acc789` the machine waited longest for its host's cores.

| Case (clients) | Before, a second | After |
|---|---|---|
| `payday` (1,080) | 109,074; 103,685; 116,117 | 91,890; 94,236; 84,374 |
| `touched` (1,080) | 99,185; 97,034; 103,483 | 102,766; 93,197; 85,589 |
| `orm` (120) | 17,462; 16,623; 18,895 | 16,862; 17,567; 15,933 |
| `outbox` (216) | 19,157; 17,878; 18,890 | 18,432; 18,145; 16,276 |
| `journal-hot` (240) | 30,242; 27,268; 27,778 | 27,406; 25,248; 24,318 |
| `tpcb` (192) | 19,725; 19,354; 20,715 | 20,618; 20,214; 18,789 |
| `bank-call` (384) | 51,252; 45,229; 45,830 | 44,235; 45,176; 40,850 |
| `other-wallet` (108) | 10,894; 10,102; 10,234 | 9,919; 9,942; 9,032 |
| `other-cards` (168) | 17,202; 17,074; 17,184 | 17,250; 16,958; 15,632 |
| `other-books` (192) | 21,010; 20,874; 19,697 | 20,997; 20,183; 18,318 |
| `other-moves` (96) | 10,856; 11,928; 12,560 | 12,717; 12,644; 11,650 |
| `other-holds` (144) | 17,690; 16,509; 17,362 | 15,777; 16,492; 15,178 |
| `other-stamps` (288) | 42,312; 41,129; 38,094 | 27,935; 28,851; 25,488 |

`other-stamps` also went from a p99 of 22 to 27 ms to 60 to 78, with a longest wait of 0.22 s. It makes three inserts after its locks, so [assuming nothing after a wait](no-premise-after-a-wait.md) is the likely cause. That was not traced.

Increments of a hot row by a function or a trigger, under a statement that reads a table, ran at half their rate in one short run on shared cores. They [now lock at once](bugs/waiters-snapshot-moves-after-a-grant.md).

## `journal` between `0f2cabe1` and `69d893fa`

It had been seen to fall from over 51,000 a second to under 38,000. Taking turns with 480 clients for 8 s on 24 nodes, the two plain builds differ by only 9%, and no stall is the reason for that. Longer runs were not made.
The longest waits are short, the machine is as busy, and each transfer takes more of the nodes' CPU.

| | A second | Longest wait in ms | Nodes' user µs |
|---|---|---|---|
| `0f2cabe1` | 45,619; 48,792; 48,099 | 39; 30; 33 | 270; 265; 258 |
| `69d893fa` | 42,701; 43,624; 45,778 | 52; 48; 47 | 320; 312; 300 |
