# Loads: ordinary writes while they fit, private trees beyond

**Problem.** COPY must take any size in bounded memory, give PostgreSQL's error on a duplicate, and
load 30 million accounts, as COPYs of 100,000 rows from four clients, about as fast as PostgreSQL.

**Always going private** would be one path, but it closes the table's gate and copies the rows that
are there, so 300 small COPYs would run one at a time and copy the table 300 times. Reasoned, not
tried. So a load keeps its rows aside and goes private only past 40 MiB. It does not hold the gate
while it reads its input, since two loads that both did, and then both went private, would deadlock.

**A wrong guess.** The first version locked the sorted keys in batches and then wrote them through
the transaction's buffer. The reasoning was that a commit's claims are locks too, so this should cost
the same, and it gave the exact error for free. Twelve COPYs of 100,000 accounts from four clients,
on four nodes of a crowded machine, took 9.6 s against PostgreSQL 15's 2.0 s, and about 15 µs of CPU
a row over all processes. In a profile, parsing and encoding were about 3%. The rest was the state
kept for each key, in the buffer and in the lock tables of pages that grew huge before they split.

**Now** a COPY that is a transaction of its own hands its sorted rows straight to the commit, which
claims a run of new keys as one gap. Only a refusal leads to the path with locks, to find the row at
fault. A COPY inside a transaction block still locks each key, because its error is due at once.

The same twelve COPYs then took 3.4 s and 6.8 µs of CPU a row over all seven processes, against 1.4 s
on PostgreSQL, which kept one copy and ran at a higher priority (one run each, load average 40 on 32
cores). So the goal is not met yet. SQL's own code was 8% of the profile. A quarter was the kernel
zeroing fresh memory, and a ninth was copying.
