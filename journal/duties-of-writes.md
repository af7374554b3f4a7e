# A shortcut says what it does

**The problem.** Increments, the lone INSERT, the loader, the inserter and workers each listed the features that ruled them out. So a new feature was allowed on all of them until
someone remembered it. Increments so [skipped the replica identity](bugs/increment-skips-the-replica-identity.md).

| Option | Verdict |
|---|---|
| Send every write through `TableWriter` | An increment never sees its row, and a private load takes no locks. |
| One set of duties for each table | Too coarse: an increment is right on a table with indexes and foreign keys, as long as it changes none of their columns. |
| Duties for each table and kind of write | Chosen. |

`query/src/write/duties.rs` takes `Table` and `TableLayout` apart with no `..`, and each path has a `matches!` of the duties that it does. The paths are taken for the same writes as before.

**What it does not cover.** What depends on the statement stays with each path: policies, functions that could see earlier rows, and a cascade beside workers.
A new field of `Index`, `ForeignKey` or `Trigger` still compiles. Index builds and rewrites change no row for anyone else, and have their own test.
