# An upgraded index on a cast over COLLATE missed its rows

Area: statements. Kind: wrong. Outcome: fixed.

An independent test of [an earlier fix](value-entered-a-domain-otherwise.md) found it, with `upgrade_breaks_index_over_collate_cast.py`. A unique index on `lower((s COLLATE x)::d)` also took a duplicate. No release had the bug.

**Cause.** That fix changed the cast's collation where the domain has its own, and nothing rebuilt the entries of the last release.

**Fix.** An old index is in doubt if its text, or a function that it reaches, has both COLLATE and such a domain. So the upgrade rebuilds it. The check names a partition key of that kind.

**Cost.** Some of those indexes were sound. Stored generated values stay as they were written.

**Test.** `last_release::its_indexes_on_a_cast_over_collate_are_rebuilt`.
