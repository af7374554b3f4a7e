# New partitions with a foreign key between them ended an import

Area: moving. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa`: `moving/new_partitions_with_a_foreign_key_end_the_import.py`.

**Cause.** They were filled, and then attached in the order of their names.

**Fix.** One that was refused was tried again after the others. That failed for a circle, and [was replaced](new-partitions-in-a-circle.md).

**Test.** `new_partitions_are_attached_after_those_that_they_refer_to`, in `cluster/import_chores.rs`.

**Cost.** Such a partition is checked more than once.
