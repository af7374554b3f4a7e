# An index of the last release missed rows after the fixes of collations

Area: statements. Kind: wrong. Outcome: fixed.

Found by starting a later build on files that `01ec486` wrote. [Regular expressions](regular-expression-ignored-collation-c.md)
under COLLATE "C", and [the order of `jsonb`](icu-collation-was-ignored.md) under ICU, now give other answers. An index with either in its
expression or predicate holds the old ones. Queries through it missed rows, and a unique one would let a duplicate in.

**Fix.** A table now lists the indexes that an earlier release has filled, in a field at its end, which needs no new format. If such an index has one of those expressions,
or calls a function whose words suggest one, it is *doubtful* (`query/src/bind/doubtful.rs`). No plan reads it, `tidepool check` names it, and a write that it would have to
check is refused with 55000. REINDEX, a rewrite or TRUNCATE ends that.

The builds between the fixes of collations and this one left no mark, so their indexes of that kind are doubted too. Marking the index invalid would have been shorter, but `pg_dump` leaves such an index out.

Test: `last_release::its_indexes_on_expressions_that_have_changed_are_not_trusted_until_the_upgrade_rebuilds_them`, on an archive that `01ec486` wrote. Without the fix it found 0 rows of 100.

The upgrade now rebuilds them, along with [generated columns and partition keys](old-rows-keep-old-answers.md).
