# New partitions whose rows referred to each other ended an import

Area: moving. Kind: stop. Outcome: fixed.

Left by [an earlier fix](new-partitions-were-attached-by-name.md), and shown by `moving/chore_at_the_source_ends_the_import.py`.

**Cause.** They were filled and then attached one by one, and no order fits a circle.

**Fix.** They are attached while empty, and filled as a replica, like every other change that the import applies.

**Cost.** Their indexes are kept up during the copy, and not built after it.

**Test.** `import_chores::the_rows_of_new_partitions_may_refer_to_each_other`.
