# Binding and planning had no bound on time or memory

Area: hangs. Kind: stop. Outcome: fixed.

The review of `69d893fa` found it (`stalls/binder_doubles_an_expression_without_bound.py`, `stalls/many_ors_are_planned_without_end.py`, `stalls/nested_exists_is_planned_without_end.py`, `stalls/list_of_keys_on_partitions_exhausts_memory.py`, `stalls/long_value_is_copied_for_each_key.py`). A short query took a node past its memory, or held its thread past any timeout.

**Cause.** The binder copied operands at each level. The planner never looked at the interrupt, tried each OR with each other, planned nested subqueries several times at each level, and copied all conditions for each partition. A scan copied a long value into each key.

**Fix.** Every expression's size is bounded by its text's. Every plan passes `Effort`, which sees the interrupt and ends the search for alternatives after 20,000. Eight ORs are tried as keys. A condition that is too large to copy stays above the partitions, and leaves a list for each column. Values in keys are cut.

**Test.** `limits::an_expression_that_doubles_at_each_level_is_too_complex`, `limits::planning_does_not_multiply_its_choices` and `greedy_reads::long_lists_and_values_are_not_copied_for_each_partition_or_key`.

**Cost.** The plans of such queries may be worse.
