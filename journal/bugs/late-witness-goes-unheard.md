# A witness that came late did not stop two bad disks

Area: stores. Kind: loss. Outcome: fixed.

`stores/late_witness_goes_unheard.py`, from a test of the fixes to the stores. The status stayed clean, and acknowledged commits were gone, in 5 of 13 tries.

**Cause.** A witness kept only each store's highest count. The old disk's new run counted higher, so a word from any third store overwrote the evidence. And who had booted with whom was lost in a restart.

**Fix.** A witness keeps where each of a store's last runs ended, and tells it in every message. A store saves the starts in which it copied from an unproved peer, and judges them again by each count ([the options](../saved-trials.md)).

Test: the store's `late_evidence::a_late_witness_stops_two_bad_disks_whoever_has_restarted_and_whomever_it_hears_first`. Cost: a new record in the journal, and up to about 120 bytes in each message between stores.
