# An index of pages that does not grow with history

**The problem.** A store kept a hash table of all its pages, and rebuilt it at each boot from every
directory in its journal: 405 MB and 4 s for 2 million pages. 3 TB is 400 million. Comparing with a peer had
the same flaw, since each of the 16,384 hashed buckets would hold 24,000 pages, some of them always changing.

**Options.** Only the last was built; the others were rejected by arithmetic.

- *A compact table, and a snapshot of it.* 32 bytes a page is 13 GB. Snapshots that take a twentieth of the
  writing would be 260 GB of journal apart, and a boot would replay that.
- *Hashed buckets on disk.* The pages in use are spread over all buckets, so all are rewritten each time. The
  bytes per transfer would grow with history.
- *A log-structured merge tree.* It grows only by its levels, but puts a lookup of microseconds before every
  delta, and the library that we had tried can't run on the simulator's disk.
- *Sections by page number, saved in the journal itself.* Numbers are handed out in time order, so history
  sorts itself away from what is in use. A section that no one changes is never written again.

**Live bytes are not saved.** Sections are saved at different times, so no saved count would match them.
Counting again in the background after each boot is slower, but can't be wrong.

**What went wrong.** The first version (`5f12820`) cut sections by the low bits of the number. Those name the
node that made the page, and the counter lies above them. So every page had a section of its own, and all
tests passed. A profile showed it, as 9% of a store in one lookup.

**Measured** with `examples/history`, three runs, on busy machines. Boots took 1.4 and 2.0 s with 2 million pages, 1.1 to
1.5 s with 4 million, and 1.8 to 2.3 s with 8 million; they depend on how far the last inventory lies back. Memory
stayed at the 128 MiB allowed, and a write cost 31 to 35 bytes throughout. No run reached 16 million in its minute or so.
In a cluster, inventories are 4 to 7% of what the stores write.

## A page's deltas

A page that is read from the stores was in 24 pieces on average, each a read of its own.

- *Carry the earlier deltas along with each new one.* Every cached page would pay, though it is never read.
- *Have the node write images more often.* 8 KB to three disks, in place of 60 bytes.
- *Join the deltas when the page is read* (chosen). The store has just read them, so it costs one small write,
  on one store, and only for pages that come and go.

The first read still finds a long chain. So once a read has missed the kernel's cache, all pieces of all pages in
a call are announced to the kernel before the first is read.
