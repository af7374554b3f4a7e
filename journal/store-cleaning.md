# Cleaning the page journal without stalling it

**The problem.** Pages are chains of pieces in an append-only journal, so space must be won back by
moving what is still live. The lane has one thread, and splits wait for its writes.

**Finding what is live.** Reading a victim's own directories is the classic way. We pass over the index
instead, for all victims at once: it needs no reading, and works when the directories are what is
damaged. A pass is made worthwhile by taking at least a 64th of the files at a time.

**One head, not two.** Writing moved pages to segments of their own would separate cold from hot. It
would also let a delta precede its image in the order of replay. Not tried.

**The pace** was measured with `examples/load`: 40,000 pages, about 200,000 writes a second.

| Budget | p99 of page writes, per second, while cleaning | Moved |
|---|---|---|
| as many bytes as the batch holds | 33 to 129 ms | 8 to 28 MB/s |
| 5% of the batch, plus twice the files' excess in percent | 6 to 45 ms | 11 to 22 MB/s |

The first rule was chosen because it can keep up with anything. It also did a second's cleaning in a
fifth of a second, on a thread that was already 70% busy. (The first run also had a store catching up in
its later seconds; its worst seconds came before that.) With files at twice the live data, cleaning adds
about 15% to the page lane's writing.
