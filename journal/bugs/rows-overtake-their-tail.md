# On a slow network, rows overtook the leaves that were made for them

Area: hangs. Kind: promise. Outcome: fixed.

With ordered ids, 24 separate nodes did 20,000 transfers a second, and 350 in their worst second. Their tail was split ahead too late, at the wrong keys, and in batches whose size swung.
They now do 203,500. [The journal](../three-terabytes.md#ordered-ids) has the three faults.

**Test.** `batches_stay_ahead_of_rows_that_come_slowly_or_out_of_order`, in `compute/node/tests/scenarios/busy_tails.rs`.
