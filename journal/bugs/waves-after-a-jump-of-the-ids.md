# Inserts with ordered ids fell into waves after every epoch

Area: stalls. Kind: promise. Outcome: fixed.

A tester found it on 24 nodes, where the rate fell from 342,000 a second to 42,000 for over 70 s. `ordered_ids_fall_into_waves_after_a_new_epoch.py` shows it on one machine, with a join or a `setval`.

**Cause.** An epoch drops a sequence's stock, so the ids jump over the leaves that were split ahead. The tail took that for a wrong guess, and skipped its next 64 splits. One leaf then got
every insert, and all clients finished together. Such a wave counted as one split, however many leaves it made. Batches then began again at four leaves, and at most doubled with each wave.

**Fix** (`tail.rs`). One miss costs only its batch: the next is cut at once, and is as large. Only two in a row pause the tail, and every pause is counted in leaves, so one wave ends it.
A batch has room for three times the rows and claims that have piled up at the leaf. Claims also count in whether a batch was used, and in how dense the keys are. Without that last, a first batch of 93 leaves
had a stride seven times too wide, which failed `batches_stay_ahead_of_rows_that_come_slowly_or_out_of_order`.

Test: the scenario `jumps_of_the_ids_start_no_waves`. Keys that jump all the time waste two batches for 64 leaves, where they wasted one.
