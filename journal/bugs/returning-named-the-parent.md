# `old.tableoid` and `new.tableoid` named the parent

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`answers/returning_names_the_parent.py`). A row that had moved seemed not to have.

**Cause.** Those two items were not tied to the partition's slot.

**Fix.** They are, and a write keeps the old partition.

**Test.** The scenario `since-18/partitions-in-returning.txt`.

**Cost.** None.
