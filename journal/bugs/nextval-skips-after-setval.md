# nextval skipped hundreds of values after setval

Area: locks. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `locks/nextval_skips_after_setval.py`. After 65 draws, `setval(s, 5000)` was followed by 5513.

**Cause.** A stock that had been asked for in the background was taken out of the new position, and the dispenser then refused it.

**Fix.** The stocker looks at the dispenser's generation under the counter's lock, under which `setval` ends it, and takes nothing if that has ended.

**Cost.** A stocker that comes in vain has locked the counter for one round trip.

**Test.** `a_stock_that_was_ordered_before_setval_skips_nothing_after_it` in `cluster/sequences.rs`.
