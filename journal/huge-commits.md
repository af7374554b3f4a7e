# A huge commit can cost its node the lease

**Problem.** The test of small caches failed now and then, and the caches were not at fault. Its load
is one COPY of 42 MB, which commits as one record. On an overloaded machine three loads of four ended
in 08007: the node's first loop was busy with that record for over two seconds, renewed no lease, and
was evicted. In a profile, 360 of 523 samples were the kernel zeroing fresh memory, which was slow in
that virtual machine. The log's buffer grew by doubling, was copied into an entry, and was then copied
twice more for each store, all in one step.

**What was done.** The buffer is sized first, and a huge one becomes the entry without a copy. The
next profile had 22 such samples of 244, and no eviction. That is one run each, of builds that differ
in more than this, under loads that differ too. By counting, the fresh memory about halves.

**Not built.** Links could send from the shared entry in slices, which would bound the step. Renewing
the lease from another thread would not be enough, since peers complain of a second's silence.

**What remains.** The step still grows with the commit. A node that is short of processor time can
lose its lease over tens of MiB, which costs a recovery and an 08007, but no data.
