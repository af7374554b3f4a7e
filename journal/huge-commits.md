# No statement may cost its node the lease

**Problem.** The test of small caches failed now and then, and the caches were not at fault. Its load
is one COPY of 42 MB, which commits as one record. On an overloaded machine three loads of four ended
in 08007: the node's first loop was busy with that record for over two seconds, renewed no lease, and
was evicted. In a profile, 360 of 523 samples were the kernel zeroing fresh memory, which was slow in
that virtual machine.

**First: fewer copies.** The log's buffer is sized first, and a huge one becomes the entry without a
copy. The next profile had 22 such samples of 244, and no eviction. That is one run each, of builds
that differ in more than this. The step still grew with the commit.

**It is not only commits.** The same loop runs SQL, and one row's expressions, one parse or one plan
can take as long as a client likes. Three ways out were weighed; only the last was built.

| Option | What decided |
|---|---|
| Cut every step into slices | A commit alone has eight such steps, and a record in several entries changes recovery and backups. PostgreSQL's parser can't be sliced at all |
| Never run SQL on the host's thread | Two thread hops for each request, on a path that is short of CPU |
| **A thread that stands in when the loop has not ticked for 150 ms** | Costs one uncontended lock for each read of a link. Covers steps that nobody has thought of |

The host was already in a mutex. While the loop is in SQL that is free, so the watchdog reads the
links and runs the host, and other nodes notice nothing. While the loop is in the host, it can only
send renewals and empty frames, for 8 s at most. The journal's earlier verdict, that renewing from
another thread "would not be enough, since peers complain", missed that a frame can say nothing.

A fourth idea was to tell the control plane to be patient before a big step. That is safe, but a node
that died during a load would then have stalled the cluster for all of that patience.

**Tried** on three one-thread nodes, in a debug build on an overloaded machine: statements that held
the loop for 6.5, 8.1 and 27.9 s evicted nobody. A test does the same with a 50 MB update under load.

**A mistake.** The grants that gather during a long step must be read before anything looks at the
lease. I relied on the mutex being handed to the watchdog, as a fair one should be. A test with a slow
filter got 57P03 at once: another thread that polls the host was ahead in the queue. Now the step's
own thread reads them before it lets go. That also showed that the watchdog can meet a long step
itself, so renewing and running the host are two threads.

**Memory is the other way down.** A hundred columns of `repeat('x', 60000000)` ask for 6 GB, within
every limit that there was. Counting allocations would tax each transfer, so the process reads its
own size twenty times a second, and over `--memory-mib` stops statements of transactions older than
100 ms. With a limit of 1,500 MiB, that query, a recursive function and a loop of `set_config` each
ended in 53200 at a peak of 1,513 to 1,531 MiB. A row of casts reached 5,187 MiB, because only
function calls looked for the interrupt; casts do now. It acts only while the size is *rising*,
since the allocator keeps what was freed.

**Filters that run at the owner** can't be interrupted, and would hold up every node at once. Those
with functions that make much of little (`repeat`, `power` and so on) now stay with the reader.

**What remains.** While one step of a huge commit runs, operations on that node's pages wait for it.
Clients of a loop that is held up wait too, with whatever locks they hold. Rows of many MiB, or
numbers of thousands of digits, can still make a filter slow at the owner, and past 8 s evict it.
