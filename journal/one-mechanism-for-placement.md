# One mechanism for pages and operations

**Problem.** The plan was to build travelling pages first and add travelling operations later. But
the measurements that we started from already said how that ends: moving pages costs 25,000 bytes a
transfer against 1,350, and ten times the p99. Two request paths, each with its own races against
splits, evictions and recovery, looked like the likeliest home for a bug that loses money.

**Options** (reasoned, not measured).

1. *Two protocols.* A requester asks the directory for a page and runs the operation when it has
   it; or it sends the operation. A page can be taken away again before it is used, so progress
   needs a pin or a minimum stay.
2. *One protocol.* The operation always goes to the owner and always runs there. The owner then
   decides whether the page, with its locks, follows the answer.

**Chosen: 2.** `--placement pages` is the policy "always follow", and sends the same messages as the
classic design: requester, directory, owner, requester. The mode is twenty lines in
`compute/cache/src/placement.rs`, and no operation can starve.

Two smaller choices came with it.

- **A page's default owner is its directory home.** Only the home loads a page, and a page that many
  nodes use goes back there. So the usual operation takes one hop with no knowledge of owners, and
  hashing spreads the load. Without this, an index that starts as one leaf would have stayed on one
  node for ever, since a split leaves both halves where they are.
- **Moves between two other nodes ask the home first.** The first sketch let the owner ship at once
  and tell the home after. Then notices from successive owners can overtake each other, which needs
  generation numbers, and an operation can chase a hot page without end. Asking costs one round
  trip, only when neither end is the home.

A consequence: the `baseline` tag is not older code without escrow. It is the first version that ran,
measured with `--placement pages` and `tidepool.increments = locked`.
