# The stores' engine: our own journal, or fjall and raft-engine

**The problem.** The only measurements at hand were of whole 8 KiB pages, but our
traffic is different: about 200,000 deltas of 40 to 300 bytes a second, with 10,000 images and 30,000
log entries of 1 KiB, on each of three stores.

**Both were built** behind the same protocol, threads and group commit, and given the same load by
`crates/storage/store/examples/load`. The libraries' side is commit `3b89410` (`--engine libraries`): raft-engine
0.4.2 with recycled files for the logs, and fjall 3.1.13 for the pages, with each piece as a key of its
own. It has no fences, catching up or scrub, which flatters it. Beyond a 256 MiB cache and no journal
compression, fjall was not tuned.

24 clients, 25,000 pages, 14 s, two runs each, in turn. **The machine was overloaded** (load average 40
to 48 on 32 cores), so only the ratios mean anything. A page whose last write is unanswered is passed
over, so a slow engine is offered less.

| Engine | Page writes a second | Their p99, ms | Appends' p99, ms | Cores a store | CPU per page write | Reading all pages |
|---|---|---|---|---|---|---|
| our journal | 142,000; 169,000 | 247; 134 | 51; 53 | 0.70; 0.73 | 4.9; 4.3 µs | 0.85; 0.76 s |
| libraries | 80,000; 125,000 | 537; 360 | 114; 122 | 0.81; 1.34 | 10.1; 10.7 µs | 2.06; 1.55 s |
| with blob files | 102,000; 118,000 | 363; 268 | 87; 81 | 0.92; 1.17 | 9.0; 9.9 µs | 1.69; 1.59 s |

(CPU per page write is the whole store's, logs included.) With a load average near 12, our journal took
all that was offered on 1.2 to 1.3 cores a store, with appends at p50 1.4 ms and p99 5.0 ms.

**We chose our own journal.** It costs half the CPU, and reads twice as fast. We had expected fjall to
win the reading, since it keeps a page's deltas side by side and we fetch them one by one. Two reasons
would have decided it even at a draw: the simulator can run our engine on its faulty disk, and one
damaged payload is one lost page, with a known version, rather than an error from a library.

**Recycled files.** 1,500 writes of 20 KB, each synced, on ext4, two runs:

| File | Median | CPU a sync |
|---|---|---|
| growing | 509; 457 µs | 178; 164 µs |
| filled beforehand in writes of 256 KiB | 200; 220 µs | 62; 73 µs |
| filled in writes of 16 KiB | 139; 172 µs | 60; 61 µs |
| filled, and written with `O_DIRECT` | 169; 187 µs | 54; 55 µs |

So segments are recycled, log segments are filled first, and `O_DIRECT` is not worth its alignment rules.
A scare on the way: `/proc/PID/io` showed a store writing up to three times what it had. The kernel counts
a whole large folio as written when any of it is dirtied (398 MB for 30 in the second row); the disk's own
counters did not.

**Many pages.** With 2 million small pages and 1.7 million deltas, a store was ready 4.0 s after a
restart, catch-up included, and took 405 MB. That is about twice the 90 bytes a page that we had
reckoned; half-empty hash tables and the allocator are the likely reasons.

**No compression.** We meant to compress images at the node, once for three disks. On the segments of a
real bank, LZ4 in blocks of 8 KiB gave 1.21 for the loaded accounts and 1.53 for what transfers wrote, at
550 to 590 MB/s. CPU is scarcer than that much disk, so it was not built. [Later](store-space.md) it was, another way.

**Fuzzing.** 60,000 rounds each of garbled frames and of garbled files with forged checksums crashed
nothing (`tests/stores/fuzz.rs`). Writing the forger showed one way to, a payload's record without a
payload, which is now refused.
