# What 300 GB showed about catching up

The run is described [below](#measured-on-44-machines). Throughput, a node's death and a cold start were much as at a tenth of the size. A store's
return was not. All figures are single runs at 20,000 transfers a second, on stores of two cores whose tunnels took a third of a core.

**An empty store copied 15 MB a second.** It asked one question at a time, and rested for twice as long as each took. On one machine that had
given 100 MB/s. Here most of that time was the network's, which costs no one anything.

- *Larger answers* would hold up the source's one thread for tens of milliseconds (reasoned).
- *A window that follows the delay,* like LEDBAT's, can't tell a tunnel's jitter from a queue (reasoned).
- *Several questions under way, and a set pace* (chosen). With four it copied 21 GB in 432 s: 40 MB/s under load, and more after it. The source's machine
  was then 90% busy. The price is that the pace no longer falls by itself on a slow disk, so it is a flag, `--catch-up-mib`. A store now asks six at a time. What the set pace
  does to the p99 on one quiet machine has not been measured.

**A restarted store took 16 s with 2 GB, and 50 s with 21.** Reading its files takes 2 to 10 s. The rest is the comparison: ten seconds of random writes touch nearly every section
of the index, so 5.4 million pages are listed, to fetch 15 MB.

- We blamed the review, which read the index on the lane's thread and then threw it away. It now reads by jobs and keeps what fits, and so do writes and
  listings. That gave 38 and 42 s, so it was only a part.
- The rest, by arithmetic, is 330 listings from a peer, one after another. Four stretches are now compared at once. **That has not been timed at this size.**
- *A list of recent changes at the peer* would make the time follow the outage and not the pages in use. The store can't trust its disk, so the digests would still have
  the last word, and the list would only be a way to make them agree sooner. It is not built, and it is what "30 s whatever the data" needs.

**The index was cold after a start.** The first run did 27,000 a second at 11 pieces read for each transfer, and the next 33,400 at 2.6. That is the other reason why
the review now keeps what it reads.

## Measured on 44 machines

24 stores of 2 cores and 8 GB, 16 nodes of 4 cores with `--cache-mib 768`, and four machines for the load. They are virtual, and their network is tunnelled: an
idle round trip takes 3 ms, and no load had a p99 under 110 ms. Accounts have 1,000 bytes of random digits, so nearly every transfer reads two pages from the stores. `CACHE 1000`.
Each figure is one run, and the smaller size ran on a build from before the changes above.

| | 30 million accounts, 31 GB | 300 million, 310 GB |
|---|---|---|
| One store's pages | 2.1 GB | 21.2 GB in 21.9 of segments; 5.4 million pages; 440 MB of index |
| Loading | 105 s | 1,120 s more |
| Transfers a second from 4,800 clients, the stores' files cold | 39,200 | 33,400; 27,000 just after a start |
| Written for a transfer by three stores, log and pages | 325 and 373 bytes | 340 and 441 |
| Pieces of pages read for a transfer | 1.9 | 2.6 |
| A node killed at 20,000 a second: longest wait; time until p99 was as before | 2.1 s; 7 s | 2.0 s; 10 s |
| A store killed and restarted under that load: ready after | 16 s | 50 s; 38 and 42 on a later build |
| A store replaced by an empty one under that load | 15 MB/s | ready after 432 s, the first 250 of them under load |
| The median second's p99 before and during that | 140 and 135 ms | 160 and 175 ms |
| All processes killed, files cold: nodes ready; last store ready | not run | 6.6 s; 9.9 s |

Every acknowledged transfer was stored, and at the end all 300 million balances followed from the 9.8 million transfers. Reading them took 260 s.
