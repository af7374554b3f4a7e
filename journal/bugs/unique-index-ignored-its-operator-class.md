# A unique index ignored the equality of its operator class

Area: statements. Kind: wrong. Outcome: fixed.

A lead of the review of `69d893fa`. On `citext` with `text_pattern_ops` it refused 'a' beside 'A'. On `varchar` with `bpchar_ops` it took 'a' beside 'a '.

**Cause.** Every class was taken to compare as the column's type does.

**A fix that was undone.** The key became a cast to the class's type. Being an expression, it could no longer serve a foreign key or a replica identity, so imports and restores
of schemas that had worked failed (`unique_index_with_a_class_is_no_key.py`, a test of the fixes). A right fix needs a column part that has an equality of its own.

**Another way that was not taken.** The part could stay a column, and only its keys follow the class. But a foreign key would then find its parent by one equality and its children by the other.
With `citext`, deleting 'A' would cascade to the children of 'a'. That is worse than the bug, and every search for children would have to learn the class first.

**Fix.** The first way, with what it lacked (`catalog/src/operator_class.rs`). The part is the bare column's name as an expression, with the class's type, so everything that relies on a column's own equality passes it over.
It prints as the column, and serves ON CONFLICT, a replica identity and REFRESH CONCURRENTLY. A foreign key to it gets 0A000, and so does a partition key with such a class.
A class that does not take the type gets 42804, also after ALTER COLUMN TYPE. ON CONFLICT minds a class that it names. The upgrade rebuilds a stored index, and until then that takes no new keys.

**What can't be mended.** Earlier releases kept only the pattern classes. An index that was declared with `bpchar_ops` shows no class, and compares as it shows.

**Cost.** A schema with a foreign key to such an index no longer restores, and says why.

**Tests.** `extensions.sql` of the differential scripts, and `last_release::its_unique_indexes_come_to_compare_as_their_operator_classes_do`.
