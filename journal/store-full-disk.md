# A store whose disk is full

**The problem.** A batch that found no space waited for it, and nothing else could be written meanwhile:
no trim, no drop, no cleaning. So a full store stayed full, even with half of its files garbage. And the
three stores of a group hold the same data, so they fill up together.

**Options.** Only the last was built.

- *Watch the free space, and stop early.* It misses quotas, and whoever else writes to the disk.
- *A reserve that is given back whole.* The log lane shares the disk, and grows exactly then, because
  pages are not being saved. It would take the space before the cleaner could.
- *A reserve file that shrinks by one batch at a time.* Others get crumbs at most.

**The cleaner had to change too.** It moved whole pages. A segment of deltas touches nearly every page,
so cleaning 64 MB could mean writing gigabytes before the first byte was free. Now any run of a page's
pieces can be rewritten alone, and a store that is short moves no more than is live in its victims.

**Abstaining was the wrong way to refuse.** It would stop reads, and the `DROP TABLE` that is the way
out. So a reply has a flag, and the nodes turn it into SQLSTATE 53100 before a commit reaches its log.
`DELETE` is refused like any write: it makes the stores grow first, and would use up the log that the
`DROP` needs. On a real file system of 1.2 GB the log lane ran short as well, and the `DROP` went through
only by luck. So a log that is short now takes entries for as long as its reserve lasts.

**An unplanned test.** A minute after this first ran, the development machine's disk really filled up,
in the middle of a run with 4 nodes. Clients got 78,331 errors, all 53100; the stores cleaned; and that
run's audit and the next four passed. `tests/stores/space.rs` has the planned ones.
