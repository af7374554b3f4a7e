# Answers from memory

**Problem.** The lease was checked when the engine replied. But a locked row, a cached name and a held
advisory lock need no request. An outside test paused a node, and its open transaction then read a balance
that another node had since changed. A survivor did the same with a lock that the recovery had dropped. And
a session whose transaction had begun before the recovery, but had touched nothing, committed under an
advisory lock that another session held by then. Two special checks existed, for catalog tables and catalog
functions, and each new kind of answer would have needed another.

| Option | Why not |
|---|---|
| A check in each place that answers from memory | That is what we had. The list can't be known to be complete. |
| An empty request after each statement | On most threads it is a trip to the engine's thread and back. |
| One check before each write to the socket | By then ReadyForQuery is in the buffer, behind answers of transactions that have committed and must be acknowledged. |

**Chosen: one check after each statement,** before its tag or its error, and before rows are sent in the
middle of one (`session/src/vouching.rs`). If it fails, the statement's unsent rows are taken back. It
reads the clock and the thread's copy of the node's admission, which now says from which number on no
transaction has lost its locks. Only an older transaction asks the node.

A statement that has committed is not checked, or a client could hear "retry" of work that is done. That
includes an index that was built online, whose session's own transaction never held anything.

**Old snapshots** were the same kind of mistake. Tables that were rebuilt after the snapshot were looked for
only above READ COMMITTED, though a STABLE function inherits a snapshot at any level. Now the question is
"will this statement read at a snapshot that it did not take?".
