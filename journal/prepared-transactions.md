# A prepared transaction has no keeper

**Problem.** Locks are volatile, and each transaction's own shard puts them back after an eviction. A prepared transaction must keep its locks
without a client, through its node's death or drain, and in a restored cluster. [The design](../crates/compute/node/README.md#a-prepared-transaction-belongs-to-no-node).

Only the last option of each pair was built.

| Question | Option | What decided |
|---|---|---|
| Who holds the locks | An open transaction with no client, which another shard adopts | Every path that fails a transaction, such as a lapsed lease, would need an exception. A drain would have to move it, and COMMIT PREPARED to find it |
| | **No one: they stand at the owners, in a name that is no shard's** | The records are then the only state, and locks move with their pages already |
| When they change names | Before the commit | A failure or an eviction in between needs an undo |
| | **Between the log and the installs** | Only an eviction can come between, and that rebuilds all locks from the records |
| Table locks that it has entered | A shared lock on a key for each | All XA traffic would meet on one page, and an index build that only outwaits would starve |
| | **A list in its heading, which closers read** | DDL pays a snapshot and a scan for each lock that it closes |
| `pg_prepared_xacts.transaction` | Draw an id for each | One forgotten transaction would hold the floor of the ids, and each sweep would read the marks of all later ones |
| | **Null, unless it has asked for one** | |

SERIALIZABLE writers are refused. They validate after their timestamp, and a prepared transaction may not fail then.

**Measured** once, with a debug build, two nodes on four cores of a busy machine, and 10,000 transactions prepared: taking their locks again added
0.19 s to a recovery, and CREATE TABLE took 42 ms. That is the reason for the limit. The rate of two-phase commits has not been measured.

**Wrong guesses.**

- That a pledge need not look at its row. A reservation's terms depend on the row's field types. After a recovery, a row that a large transaction inserted may
  exist only as an intent, so the pledge found no row, and kept the lock without the amount. A second debit then overdrew the account. A cluster test showed it
  once small inserts could become intents. Such a pledge now resolves intents first, as a lock does, and one that can't tell its terms is exclusive.
- That the simulator's check could probe a row with NOWAIT. In 3 seeds of 100 it queued behind DDL that was waiting for the very transaction, as it would in
  PostgreSQL. The probe now has a `lock_timeout`.
- That random transfers would show a lost reservation, or a newcomer that misses a closed table. The first hunt found neither in its 400 s. Each now has a job aimed at it.
