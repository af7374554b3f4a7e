# A unique index ignored the equality of its operator class

Area: statements. Kind: wrong. Outcome: fixed.

A lead of the review of `69d893fa`. On `citext` with `text_pattern_ops` it refused 'a' beside 'A'. On `varchar` with `bpchar_ops` it took 'a' beside 'a '.

**Cause.** Every class was taken to compare as the column's type does.

**Fix.** The key is then a cast to the class's type, and ON CONFLICT still finds the index by its column.

**Test.** The scenario `classes-of-other-types.txt`, and `differential/scripts/extensions.sql`.

**Cost.** The definition prints with the cast, and no foreign key can refer to it. An existing index stays as it is until it is dropped and made again.
