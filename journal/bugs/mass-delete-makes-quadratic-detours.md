# After a mass delete, counting ten rows took minutes

Area: large-transactions. Kind: stop. Outcome: fixed.

`large-transactions/scan_stalls_after_a_mass_delete.py`: scans of the table queued behind millions of detours.

**Cause.** As guessed. Leaves were retired faster than they were absorbed, which goes one at a time from the left. Every retirement's detour
then followed that frontier step by step, until it reached its own page.

**Fix.** A shard retires no more while 32 of its retired leaves have yet to hear of their heirs. So a run of unabsorbed pages stays short,
for scans too. Letting detours wait at the heir would have needed someone to wake them.

**Test.** `the_detours_of_a_long_run_of_retirements_do_not_grow_with_its_square` in `compute/node/tests/scenarios`. Before the fix it
counted 636,220 detours for 1,666 leaves.

**Cost.** A shard retires at most 640 empty leaves a second, where it could start on 2,560.
