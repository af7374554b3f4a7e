# ANALYZE failed every lazy transaction that awaited its turn

Area: fast-paths. Kind: promise. Outcome: fixed.

A tester found it in the fix that compares definitions at a turn. Each such transaction on the analyzed table got 40001.

**Cause.** A table's definition holds its count of rows and of analyses, and any difference counted.

**Fix.** Those two are not compared, since only plans go by them.

Test: `nothing_stands_that_went_by_definitions_from_before_its_turn`.
