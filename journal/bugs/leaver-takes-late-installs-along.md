# A node that was being stopped lost part of its last commit when another died

Area: stores. Kind: loss. Outcome: fixed.

Found by a tester. An eighth to a quarter of an UPDATE of 60,000 rows was gone.

**Cause.** One of its two threads had finished handing over, which it says once. It then replayed its log, and the cluster opened with those installs late. The node left with them, and its log was retired.

**Fix.** [No install is late any more](../no-late-installs.md). A shard that says that it has replayed owes nothing. If it leaves before it has said so, its log is read as any former member's.

**Test.** The planted bug `replay_ends_before_its_installs`. The mechanism is gone, so no test tells this very story.
