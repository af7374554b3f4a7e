# An upgraded function's body failed at a bare `tableoid`

Area: statements. Kind: stop. Outcome: fixed.

An independent test of [an earlier fix](bare-tableoid-took-the-first-table.md) found it, with `upgrade_breaks_bare_tableoid.py`. No release had the bug.

**Cause.** That fix spared what is bound within another statement, such as a view. A body with BEGIN ATOMIC is stored too, but is bound by itself.

**Fix.** All stored SQL keeps its first table's.

A dump printed the bare name, which [a later fix](printed-definition-meant-something-else.md) mended.

**Cost.** None.

**Test.** `last_release::its_bodies_keep_the_table_of_a_bare_tableoid`.
