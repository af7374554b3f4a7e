# Two bad disks lost commits silently, though a survivor knew better

Area: stores. Kind: loss. Outcome: fixed.

`stores/two_bad_disks.py` showed it.

A disk was known to be old only if it had forgotten a whole boot. Now each replica counts its synced batches, peers and nodes keep the highest count that they have heard, and a boot that
hears of more has lost data. A boot takes milliseconds, so two stores that boot together first wait 0.8 s for the nodes to call.

Tests: `old_disks.rs`, seen to fail first, and the planted bug `old-disk-unnoticed`. It costs some bytes in each frame and batch, and up to 0.8 s of a cold start.

The first version wrote all three counts into every batch, and `full_stores_clean_their_way_out` then failed: the garbage that was left lay just under an eighth of each segment, which the cleaner
thought not worth moving. Peers' counts are now saved ten times a second, and a full store cleans from a sixteenth.
