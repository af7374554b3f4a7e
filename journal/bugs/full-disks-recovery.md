# On full disks a recovery never ended

Area: stores. Kind: stop. Outcome: fixed.

`stores/full_disks_recovery.py` showed it.

Full stores passed over all page writes. But installs on a stretched page wait for its split, and some pages are written before they are used in a new era.

Installs no longer wait for splits while the stores are full. A node tells the stores which writes someone is waiting for, and those draw on the reserve (`cache/src/full_stores.rs`). `status` now says READ-ONLY where it said UP.

Tests: `full_stores.rs` in the node's scenarios, `space.rs` in the store's, and the planted bug `awaited-write-not-hastened`.

With the fix taken out again, a test named here was seen to fail.
