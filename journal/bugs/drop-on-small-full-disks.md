# On small full disks, DROP did not end the full state

Area: stores. Kind: stop. Outcome: fixed.

Listed without a script. Filling the disks while a table of 3 MB was still in the log reproduced it. Five things were in the way.

- All the garbage lay in the segments that were being written, which can't be removed, and no data came to fill them. They are now closed early.
- A commit that was on its way when the disks filled, and was larger than the reserve could spare, was passed over for good. Its shard then refused reads and the DROP. It now gives up its incarnation after 10 s, and the recovery leaves the entry out.
- A batch larger than the whole reserve made the store abstain. A store now takes no write that the reserve could not hold.
- Logs are trimmed only once *all* older changes are in pages, and the last few writes were passed over. They may now use half of the reserve, and writes to a dropped tree are finished for free.
- One lane kept freed files as spares for 10 s, while the other waited for the space. A nearly full disk now has no spares. The test in `process/files.rs` fails without that.

Tests: `full_stores.rs` in the node's scenarios, and `space.rs` in the store's. A store with little data resizes its reserve under large writes, which costs some calls of `fallocate`.

A first rule closed a segment only if most of it was garbage, and `full_stores_clean_their_way_out` failed at its smallest disk, which data and reserve nearly fill. Over sizes in steps of 2 kB,
the last release is stuck up to 544 kB, and this one up to 536 kB.

With the fix taken out again, a test named here was seen to fail.
