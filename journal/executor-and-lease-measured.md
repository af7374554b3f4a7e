# The executor, the lease and intents, measured together

Two fresh machines of 32 cores (AMD EPYC), one for each set. Builds: `cargo build --locked --release -p tidepool`. The newer commit's runner drove all:

    benchmarks/run CASE --on it=PROGRAM --shape 24x1 --with 'seconds=3 warmup=1 clients=CLIENTS accounts=100000'

(`--on postgres` for PostgreSQL: one server, one copy.) Servers took turns, three times each. All 60 runs passed their audits, with no errors or retries. None is left out.
Cells list the runs in order. Costs are for a transaction; user, kernel and system calls are the nodes' or PostgreSQL's. One count of clients each, so these are not searched scores.

## 1. a10f0c9d against c72b060f

| Case | Clients | Server | A second | p50 ms | p99 ms | User µs | Kernel µs | Stores µs | Frames | System calls | Stores' system calls | Stolen % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| orm | 96 | a10f0c9d | 14252; 15436; 14285 | 6.32; 5.78; 6.29 | 12.93; 12.34; 13.08 | 707.7; 702.3; 734.0 | 621.5; 555.3; 583.9 | 95.19; 80.12; 84.2 | 16.46; 16.09; 16.23 | 73.33; 73.29; 72.67 | 4.54; 4.14; 4.36 | 0.24; 0.06; 0.17 |
| orm | 96 | c72b060f | 11187; 15762; 15581 | 7.84; 5.63; 5.74 | 18.24; 11.17; 11.04 | 770.8; 713.2; 696.3 | 774.8; 554.4; 575.4 | 97.85; 86.35; 86.76 | 18.3; 16.07; 16.1 | 74.53; 71.45; 72.52 | 4.5; 5.16; 5.0 | 10.36; 0.05; 0.3 |
| payday-interactive | 192 | a10f0c9d | 27749; 28880; 26778 | 6.46; 6.15; 6.66 | 11.61; 12.27; 12.5 | 364.3; 354.1; 373.9 | 351.7; 337.2; 358.6 | 47.48; 43.84; 46.63 | 10.85; 10.82; 10.77 | 44.89; 44.51; 44.79 | 2.0; 1.74; 1.96 | 0.22; 0.07; 0.8 |
| payday-interactive | 192 | c72b060f | 24356; 29776; 29564 | 7.5; 6.23; 6.3 | 13.53; 10.09; 10.03 | 336.1; 303.5; 298.4 | 327.1; 286.3; 281.1 | 48.84; 46.65; 46.3 | 10.14; 9.71; 9.71 | 40.54; 39.37; 39.11 | 2.06; 2.21; 2.17 | 4.86; 0.06; 0.01 |
| payday | 1440 | a10f0c9d | 95503; 125614; 108834 | 13.92; 10.74; 11.67 | 32.22; 23.93; 30.94 | 126.2; 107.3; 116.5 | 48.53; 40.19; 42.39 | 17.85; 16.26; 17.6 | 3.74; 3.52; 3.52 | 5.65; 5.32; 5.35 | 0.72; 0.8; 0.83 | 7.44; 0.03; 0.1 |
| payday | 1440 | c72b060f | 100338; 103193; 123490 | 13.35; 11.78; 10.91 | 29.6; 45.39; 24.41 | 125.4; 111.9; 104.9 | 46.87; 44.7; 41.4 | 17.77; 16.9; 16.94 | 3.84; 3.65; 3.56 | 5.74; 5.54; 5.4 | 0.79; 0.85; 0.88 | 4.13; 0.01; 0.03 |
| browse | 144 | a10f0c9d | 10021; 12390; 11757 | 13.45; 11.2; 11.81 | 28.38; 18.73; 19.56 | 1141.0; 1026.0; 1076.0 | 826.0; 680.1; 733.6 | 106.82; 97.49; 99.33 | 30.73; 29.55; 30.88 | 100.6; 97.92; 97.45 | 3.35; 5.75; 5.08 | 3.39; 0.06; 0.18 |
| browse | 144 | c72b060f | 14215; 14822; 14614 | 9.39; 8.96; 9.16 | 17.63; 17.05; 17.02 | 938.6; 908.6; 915.6 | 600.1; 586.9; 593.4 | 93.16; 92.65; 93.3 | 23.95; 24.88; 25.04 | 80.89; 80.05; 80.45 | 4.04; 5.1; 5.12 | 0.1; 0.04; 0.03 |
| journal | 576 | a10f0c9d | 37230; 50281; 50452 | 14.63; 10.88; 10.85 | 28.63; 23.93; 21.3 | 340.9; 296.4; 288.6 | 106.7; 84.31; 84.52 | 32.88; 32.7; 33.5 | 10.2; 9.93; 9.77 | 12.02; 11.75; 11.57 | 1.28; 1.51; 1.78 | 7.55; 0.03; 0.03 |
| journal | 576 | c72b060f | 50869; 43557; 52700 | 10.81; 12.56; 10.47 | 19.95; 24.77; 19.17 | 287.6; 323.0; 275.6 | 86.84; 101.3; 85.58 | 32.1; 34.58; 34.31 | 10.22; 10.29; 10.16 | 12.19; 11.39; 11.89 | 1.43; 1.31; 1.73 | 0.02; 1.77; 0.06 |
| outbox | 240 | a10f0c9d | 16733; 18347; 16186 | 13.8; 12.64; 14.35 | 22.62; 20.33; 22.58 | 639.9; 652.1; 664.5 | 442.8; 417.2; 439.7 | 66.93; 72.61; 71.21 | 21.07; 21.63; 20.3 | 58.96; 60.34; 58.26 | 3.0; 3.97; 3.21 | 0.08; 0.03; 0.18 |
| outbox | 240 | c72b060f | 20379; 18945; 19709 | 11.39; 12.27; 11.81 | 17.89; 18.5; 18.11 | 576.6; 606.0; 607.1 | 364.1; 390.9; 381.1 | 67.11; 66.14; 67.25 | 19.99; 19.97; 19.93 | 53.49; 53.84; 54.29 | 3.11; 2.93; 3.49 | 0.05; 0.13; 0.04 |

Median of c72b060f over median of a10f0c9d:

| Case | A second | p50 ms | p99 ms | User µs | Kernel µs | Stores µs | Frames | System calls | Stores' system calls | Worst rate over best |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| orm | 1.09 | 0.91 | 0.86 | 1.01 | 0.99 | 1.03 | 0.99 | 0.99 | 1.15 | 0.72 |
| payday-interactive | 1.07 | 0.98 | 0.82 | 0.83 | 0.81 | 1.00 | 0.90 | 0.88 | 1.11 | 0.84 |
| payday | 0.95 | 1.01 | 0.96 | 0.96 | 1.05 | 0.96 | 1.04 | 1.04 | 1.06 | 0.80 |
| browse | 1.24 | 0.78 | 0.87 | 0.85 | 0.81 | 0.94 | 0.81 | 0.82 | 1.00 | 1.15 |
| journal | 1.01 | 0.99 | 0.83 | 0.97 | 1.03 | 1.04 | 1.03 | 1.01 | 0.95 | 0.86 |
| outbox | 1.18 | 0.86 | 0.80 | 0.93 | 0.87 | 0.94 | 0.95 | 0.91 | 0.97 | 1.03 |

`vcpu_wait_s` for each pass of about 60 s: a10f0c9d 33.87; 0.70; 2.61. c72b060f 38.60; 3.39; 0.79. The first pass of each was not quiet.

## 2. PostgreSQL 18.6 against f9a715f3

In crates/, benchmarks/ and Cargo.lock, f9a715f3 differs from c72b060f only in planted-bugs.txt. It ran here so that the ratios are from one machine.

| Case | Clients | Server | A second | p50 ms | p99 ms | User µs | Kernel µs | Stores µs | Frames | System calls | Stores' system calls | Stolen % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| orm | 48 | PostgreSQL | 10613; 11090; 10923 | 4.27; 4.09; 4.13 | 6.93; 6.7; 6.83 | 571.8; 540.2; 544.0 | 416.0; 400.0; 381.3 |  |  | 40.54; 40.65; 40.51 |  | 0.45; 0.09; 0.06 |
| orm | 96 | f9a715f3 | 15544; 15697; 15613 | 5.75; 5.7; 5.73 | 11.1; 11.03; 11.09 | 702.5; 702.7; 696.6 | 562.6; 556.8; 565.7 | 93.16; 90.13; 91.15 | 15.89; 16.01; 15.88 | 71.48; 71.73; 71.66 | 4.97; 5.27; 4.93 | 0.2; 0.2; 0.23 |
| payday-interactive | 96 | PostgreSQL | 20383; 19802; 20034 | 3.07; 3.34; 3.18 | 13.8; 14.05; 14.11 | 256.0; 257.6; 264.1 | 316.5; 327.9; 328.5 |  |  | 29.06; 29.18; 29.24 |  | 0.01; 0.02; 0.06 |
| payday-interactive | 192 | f9a715f3 | 29187; 28876; 29118 | 6.38; 6.45; 6.37 | 10.09; 10.23; 10.44 | 299.5; 307.3; 304.9 | 289.5; 290.1; 290.4 | 48.17; 48.26; 48.82 | 9.67; 9.69; 9.65 | 39.67; 39.38; 39.29 | 2.15; 2.24; 2.14 | 0.08; 0.13; 0.13 |
| payday | 48 | PostgreSQL | 25721; 26140; 26442 | 1.42; 1.41; 1.37 | 4.97; 4.88; 4.82 | 193.1; 185.5; 183.8 | 143.3; 139.1; 137.4 |  |  | 10.93; 10.92; 11.0 |  | 0.05; 0.02; 0.02 |
| payday | 1440 | f9a715f3 | 123136; 123855; 114925 | 10.96; 10.86; 11.71 | 24.57; 24.62; 25.88 | 107.4; 106.6; 116.1 | 41.81; 40.27; 45.18 | 17.33; 16.96; 18.19 | 3.58; 3.61; 3.67 | 5.41; 5.2; 5.47 | 0.9; 0.91; 0.86 | 0.04; 0.02; 0.65 |
| browse | 96 | PostgreSQL | 14073; 13911; 13968 | 6.32; 6.35; 6.35 | 12.91; 13.34; 13.37 | 772.0; 790.6; 778.9 | 398.9; 397.4; 392.6 |  |  | 36.68; 37.38; 37.04 |  | 0.17; 0.28; 0.26 |
| browse | 144 | f9a715f3 | 14462; 15039; 13982 | 9.25; 8.9; 9.65 | 17.24; 16.47; 17.36 | 899.8; 894.3; 946.9 | 640.3; 559.2; 606.2 | 99.19; 90.82; 95.88 | 24.99; 23.33; 23.22 | 81.8; 81.78; 79.68 | 5.2; 4.96; 3.67 | 0.08; 0.05; 0.4 |

Median of f9a715f3 over median of PostgreSQL:

| Case | A second | p50 ms | p99 ms | User µs | Kernel µs | Stores µs | Frames | System calls | Stores' system calls | Worst rate over best |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| orm | 1.43 | 1.39 | 1.62 | 1.29 | 1.41 |  |  | 1.77 |  | 1.40 |
| payday-interactive | 1.45 | 2.01 | 0.73 | 1.18 | 0.88 |  |  | 1.35 |  | 1.42 |
| payday | 4.71 | 7.77 | 5.05 | 0.58 | 0.30 |  |  | 0.49 |  | 4.35 |
| browse | 1.04 | 1.46 | 1.29 | 1.16 | 1.53 |  |  | 2.21 |  | 0.99 |

`vcpu_wait_s` for each pass of about 37 s: PostgreSQL 1.62; 0.61; 0.79. f9a715f3 0.85; 0.84; 3.39.
