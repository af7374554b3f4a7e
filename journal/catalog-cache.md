# The catalog is an immutable snapshot, reloaded whole

**Problem.** A transfer has about 100 µs of CPU in all, so it can't read the catalog, yet DDL must
be seen by all nodes at once. The engine offers table locks that are free to enter, and a schema version
that rises everywhere when one has been closed.

All of this was reasoned, not measured.

**What is cached.** Each thread holds every definition, decoded, and reloads all of it when the
version has risen. Loading objects one by one on demand would scale to more tables, but would make
name lookup asynchronous, and with it the whole binder. A bank's schema is hundreds of objects. The
version also rises for recoveries and exclusive advisory locks, so a reload that finds no change
keeps the old snapshot, and the plans bound against it.

**How DDL is kept apart.** The first idea was one lock for all DDL. It is the simplest to argue, but
an open transaction with a CREATE TABLE would block all other DDL, and it adds deadlocks that
PostgreSQL lacks: one client reads `a` and then creates `b`, while another alters `a`. So each object
has a table lock. Names were first going to be row locks. That is wrong: a row lock is released when the
commit is installed, which can be before the version has risen on the waiter's node, so the waiter
could check the name against a stale cache. A table lock opens only after the version has risen, so names
are table locks too.

**Expressions are SQL text.** A stored syntax tree would tie the disk format to the parser's
version. The price is that renaming has to edit text. Names are qualified when stored, and a view
follows a renamed table or column through an alias.

**Rows hold every column, the key's too.** Leaving out key columns would save 4 of about 31 bytes in
a row of `transfers`, by count. But some keys don't tell the whole value (1.0 and 1.00), and the
page's owner, which runs filters and increments, would need the key's layout. Indexes are where the
bytes were worth saving: an index that ends with the primary key holds it once.

**Hidden row ids take no blocks.** The plan was a sequence. A tree id is already unique with no
message, so each process takes one as a prefix and counts after it. Inserting never waits.
