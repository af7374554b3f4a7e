# One bad disk lost a commit while another store was dead

Area: stores. Kind: loss. Outcome: fixed.

`stores/stand_in_vouches_for_itself.py` showed it.

Two causes met. The last batch of every segment could pass as torn, and a missing segment left no trace, so a disk could forget an entry and keep a later record. And a
booting store did without a dead peer on its own disk's word.

Each segment now lists those before it with their lengths, and an empty file names the newest. A boot goes by its peer's word. A first guess, that its own
should never count, was too strict: if the peer comes back empty, the own disk is the good one, and an existing test needs that.

Tests: `old_disks.rs` (the two about segments were seen to fail first), the model `standing_in`, and the planted bug `missing-segment-unnoticed`. A store that restarts before *both* survivors
stand in now waits for the dead one.

With the fix taken out again, a test named here was seen to fail.
