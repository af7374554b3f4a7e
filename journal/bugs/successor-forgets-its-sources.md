# A late node did not stop a successor that had copied an old disk

Area: stores. Kind: loss. Outcome: fixed.

Shown on simulated disks. A store gave its seat away and started on an old disk, while a peer's was empty. A node that knew better came back later, and the stores went on serving the old page.

**Cause.** Only peers kept who had booted with whom. The old disk's store had no seat left to stop.

**Fix.** A successor keeps the unproved starts of its sources, and so does the peer that copies from it. Each judges them by the counts that it hears, so the source may be gone ([the options](../late-evidence.md#a-store-that-has-handed-over-its-seats)).

Tests: the store's `late_evidence::a_successor_keeps_the_count_of_a_source_that_was_not_proved`, with the planted bug `successor_forgets_its_sources`, and the one before it. Cost: a new record in the journal, so directories have format 8.
