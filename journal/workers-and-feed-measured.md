# A plain release build against PostgreSQL 18.6

One fresh machine of 32 cores (AMD EPYC). Commit 910c5be3, built with `cargo build --locked --release -p tidepool`.

**This is not the packaged build.** `scripts/package` was allowed 720 s, and made no program in that time. Its first build ended at 197 s and its training at 368 s.
Its log ends, with no error, while the second build compiles the last crate. So that build had taken about 350 s, where it once took 131 s in all. The cause was not found.

    benchmarks/run CASE --on it=PROGRAM --generator PROGRAM --shape 24x1 --no-system-calls --with 'seconds=3 warmup=1 clients=CLIENTS accounts=100000'

(`--on postgres` for PostgreSQL: one server, one copy.) `bank-call` had 10,000 accounts, and the `other-` cases 50,000. Servers took turns, three times each, PostgreSQL first.
All 60 runs passed their audits, with no errors or retries. None is left out. A limit on each turn's time dropped `journal` on PostgreSQL.
One count of clients each, so these are not searched scores.

## Our worst rate over PostgreSQL's best

A run whose p99 passes 20 ms would not count as a score.

| Case | Our worst | PostgreSQL's best | Ratio | Our highest p99 ms | Our runs over 20 ms |
| --- | --- | --- | --- | --- | --- |
| orm | 16984 | 10488 | 1.62 | 20.85 | **2 of 3** |
| payday-interactive | 36702 | 19068 | 1.92 | 19.8 | none |
| browse | 14367 | 13192 | 1.09 | 19.66 | none |
| payday | 114115 | 24015 | 4.75 | 22.4 | **3 of 3** |
| bank-call | 42482 | 19434 | 2.19 | 12.37 | none |
| other-wallet | 10523 | 7734 | 1.36 | 20.63 | **1 of 3** |
| other-cards | 16861 | 13595 | 1.24 | 18.4 | none |
| other-books | 18992 | 11753 | 1.62 | 18.46 | none |
| outbox | 19222 | 12293 | 1.56 | 18.73 | none |
| journal | 45934 | not run |  | 22.24 | **3 of 3** |

## Every run

Cells list the runs in order. Costs are for a transaction; user and kernel are the nodes' or PostgreSQL's.

| Case | Clients | Server | A second | p99 ms | User µs | Kernel µs | Stores µs | Frames | Stolen % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| orm | 48 | PostgreSQL | 9995; 10204; 10488 | 7.32; 8.05; 7.32 | 630.2; 611.6; 581.2 | 412.6; 400.3; 405.1 |  |  | 0.69; 0.10; 0.09 |
| orm | 144 | tidepool | 16984; 17666; 17807 | 20.85; 19.14; 20.21 | 634.0; 630.5; 618.0 | 546.5; 521.2; 513.8 | 83.2; 78.7; 79.8 | 14.7; 14.9; 14.6 | 0.74; 0.41; 0.19 |
| payday-interactive | 96 | PostgreSQL | 18476; 19068; 18231 | 15.47; 15.36; 15.84 | 330.5; 327.3; 316.2 | 342.9; 342.7; 342.7 |  |  | 0.59; 0.15; 0.11 |
| payday-interactive | 336 | tidepool | 36762; 36702; 36927 | 19.74; 19.8; 19.7 | 258.7; 262.9; 261.8 | 239.7; 239.3; 239.9 | 39.5; 39.6; 40.0 | 7.1; 7.1; 7.2 | 0.48; 0.45; 0.34 |
| browse | 96 | PostgreSQL | 13109; 13192; 12849 | 14.12; 14.62; 14.55 | 842.3; 840.2; 879.8 | 384.0; 389.7; 399.4 |  |  | 0.37; 0.14; 0.36 |
| browse | 168 | tidepool | 14644; 14367; 15325 | 19.66; 19.42; 18.73 | 893.3; 916.9; 881.2 | 651.8; 645.9; 597.8 | 91.1; 88.9; 91.8 | 24.6; 25.2; 25.3 | 0.31; 0.95; 0.15 |
| payday | 48 | PostgreSQL | 23699; 23803; 24015 | 5.36; 5.4; 5.26 | 224.8; 224.6; 211.4 | 149.4; 143.3; 146.5 |  |  | 0.01; 0.01; 0.00 |
| payday | 1200 | tidepool | 116200; 114115; 115446 | 21.48; 22.4; 21.78 | 110.4; 110.5; 112.3 | 44.1; 46.7; 46.2 | 17.7; 17.8; 18.5 | 3.5; 3.4; 3.5 | 0.08; 0.05; 0.03 |
| bank-call | 48 | PostgreSQL | 19026; 19022; 19434 | 5.53; 5.39; 5.34 | 558.6; 579.4; 559.0 | 251.6; 255.0; 250.7 |  |  | 0.70; 0.30; 0.11 |
| bank-call | 288 | tidepool | 42482; 43424; 43836 | 12.37; 12.13; 12.01 | 380.2; 369.6; 360.1 | 160.5; 159.8; 157.6 | 40.7; 40.5; 39.8 | 7.6; 7.6; 7.7 | 0.51; 0.13; 0.08 |
| other-wallet | 48 | PostgreSQL | 7484; 7410; 7734 | 10.57; 11.15; 10.13 | 1212.0; 1214.0; 1161.0 | 582.8; 632.6; 602.0 |  |  | 0.42; 0.69; 0.31 |
| other-wallet | 120 | tidepool | 10523; 10860; 11333 | 20.63; 19.56; 19.91 | 1233.0; 1186.0; 1165.0 | 804.7; 763.4; 742.1 | 133.5; 130.2; 135.2 | 22.9; 22.0; 22.3 | 0.41; 0.06; 0.13 |
| other-cards | 48 | PostgreSQL | 13204; 12298; 13595 | 5.47; 6.89; 5.37 | 605.5; 648.1; 611.9 | 334.7; 344.0; 344.8 |  |  | 0.47; 0.93; 0.15 |
| other-cards | 168 | tidepool | 16861; 17716; 18163 | 18.4; 16.18; 15.24 | 705.1; 700.9; 685.9 | 557.9; 525.5; 538.8 | 68.4; 71.9; 74.1 | 18.8; 19.2; 19.5 | 0.58; 0.19; 0.03 |
| other-books | 48 | PostgreSQL | 11588; 11602; 11753 | 10.45; 10.51; 10.42 | 620.0; 600.6; 587.6 | 283.5; 267.4; 266.4 |  |  | 0.07; 0.08; 0.02 |
| other-books | 192 | tidepool | 18992; 19975; 19793 | 18.46; 15.72; 16.56 | 570.9; 544.3; 556.3 | 284.0; 278.7; 278.1 | 83.2; 79.3; 80.8 | 12.7; 12.5; 12.6 | 0.14; 0.08; 0.07 |
| outbox | 48 | PostgreSQL | 12134; 12293; 12274 | 6.65; 7.04; 6.61 | 868.8; 824.2; 862.6 | 346.4; 352.6; 361.2 |  |  | 0.37; 0.29; 0.23 |
| outbox | 240 | tidepool | 19380; 19364; 19222 | 18.73; 18.56; 18.05 | 583.7; 571.2; 581.4 | 409.0; 401.0; 398.5 | 74.1; 70.6; 74.2 | 20.1; 19.7; 19.9 | 0.15; 0.05; 0.18 |
| journal | 576 | tidepool | 45934; 48442; 47772 | 21.72; 21.01; 22.24 | 301.2; 291.1; 286.5 | 100.0; 96.1; 98.7 | 34.4; 35.5; 36.2 | 10.4; 10.4; 10.1 | 0.30; 0.03; 0.04 |

`vcpu_wait_s` for each turn of 80 to 87 s: PostgreSQL 5.75; 4.31; 2.62. tidepool 6.60; 3.96; 3.18. The last turn took 135 s, with the three runs below.

## The feed and the standby

One run each, at full speed: 2,400 clients, `seconds=6 warmup=1 accounts=100000`, with the brief audit.

| Case | A second | p99 ms | User µs | Kernel µs | Stores µs | Clients µs | Follower µs | Frames | Stolen % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| unfollowed | 112170 | 77.38 | 114.8 | 43.0 | 15.4 | 22.4 |  | 2.9 | 0.06 |
| feed | 102696 | 66.5 | 136.9 | 67.4 | 19.0 | 22.3 | 0.3 (consumer) | 3.8 | 0.13 |
| standby | 132545 | 42.3 | 112.7 | 41.0 | 14.8 | 21.2 | 3.9 (backup) | 2.9 | 0.12 |

- The feed's consumer got all 575,836 transfers. Its lag was 3,199 ms at p50, 4,255 at p99 and 4,319 at most. In a run of 6 s, that suggests that it does not keep up with this rate.
  The nodes used 29% more CPU for a transfer than without it.
- The standby applied the run's commits afterwards, at 61,363 transfers a second, for 14.8 s. That is 46% of the rate at which they were made.
- Neither run had an eviction.
- The run with a backup was 18% faster than that with nothing following. So these single rates are too noisy to show what following costs.
