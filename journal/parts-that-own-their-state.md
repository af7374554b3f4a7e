# Three big types, and the parts that they became

**Problem.** The files were small, and the types were not. The shard's state machine, the page cache and the session were each one
struct with an `impl` block in most files of its crate. Any method could touch any field and call any other, so nothing said what a
change could affect. The first was still called `Node`, though a node had become many of them.

| | Fields | Methods | Files with its methods | Largest cycle of imports |
|---|---|---|---|---|
| `Node`, now `LiveShard` | 36, then 8 | 177, then 51 | 19, then 3 | 20 files of 30, then 8 of 41 |
| `PageCache` | 32, then 9 | 113, then 46 | 21, then 5 | 22 of 31, then 8 of 48 |
| `Session` | 32, then 22 | 186, then 142 | 24, then 17 | 26 of 42, then 4 of 56 |

An import through `lib.rs` counts as one of the file that defines the name.

**The rule** is that calls go down. Each crate has a top that hands out input, parts that own their state, and a lower layer that
they act through: `Services` in the shard, `Site` and `Pool` in the cache. The READMEs have the maps.

**How a part gets something done above it.** We weighed three ways.

- *It queues an event,* which the top hands on. The shard did that already, between the cache and transactions, and keeps it.
- *The same inside the cache.* That would have removed all recursion. But an operation that has waited for a page would then run
  after others that came later, and the arguments for readers and locks lean on the present order.
- *It returns what is to be done.* The router returns the operation to send off, and a load or a split those that may go on. Nearly
  every upward call was the last thing that its function did, so this changes no order. The cache does this.

**How we knew that nothing changed.** After each step, 100 seeds of the simulator (60 plain, 20 with chains, 20 with SQL) gave
the same counts as before of everything, some 8 million events among them. The first try at the cache did not. Its calls were in the
same order, but a page's bookkeeping had grown by a few bytes, which count against the cache's budget, and so other pages were evicted.

**What is left.**

- The shard's cycle is `transactions/`, one state machine whose states each have a file. `Transaction` has 84 methods.
- The cache's is data: a message carries a page, whose locks hold waiting operations and answer them with messages.
- `Session` is still big. The executor calls back into it for every function and trigger, and those may run any statement, so all
  that runs a statement needs the whole of it.
- A lock's precondition is still four enums on its way down. One for all was considered, and not built. `Assumption` is private to a
  transaction's buffer, and `Claim` leaves out what its write already says. `Need` is what SQL may ask for, and `Condition` adds
  what only the shard knows: when the transaction began, whom it has followed, and whether it may follow now. With one enum, SQL would
  fill those fields with placeholders, and each layer would have variants that it must refuse. `Need` and `Condition` could
  be one if those three fields moved into `Want`.
