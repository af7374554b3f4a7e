# A unique index ignored the equality of its operator class

Area: statements. Kind: wrong. Outcome: left.

A lead of the review of `69d893fa`. On `citext` with `text_pattern_ops` it refused 'a' beside 'A'. On `varchar` with `bpchar_ops` it took 'a' beside 'a '.

**Cause.** Every class was taken to compare as the column's type does.

**A fix that was undone.** The key became a cast to the class's type. Being an expression, it could no longer serve a foreign key or a replica identity, so imports and restores
of schemas that had worked failed (`unique_index_with_a_class_is_no_key.py`, a test of the fixes). A right fix needs a column part that has an equality of its own.

**Another way that was not taken.** The part could stay a column, and only its keys follow the class. But a foreign key would then find its parent by one equality and its children by the other.
With `citext`, deleting 'A' would cascade to the children of 'a'. That is worse than the bug, and every search for children would have to learn the class first.

**Test.** The known issue `answers/unique_index_ignores_its_operator_class.py`.
