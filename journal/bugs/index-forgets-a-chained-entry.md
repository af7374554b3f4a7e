# A snapshot found a hot row by its key but not by an index

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/index_forgets_a_chained_entry.py`.

**Cause.** A prune packs a new key's first `Put` ahead of the horizon, since its writer held the key alone. Commits in a chain share an
index entry's key. If the last one's install came first and was packed, the earlier ones were dropped as repeats.

**Fix.** A key is packed ahead only while no one holds its lock (`Leaf::prune_beside_writers`). Each writer keeps its lock until its install.
The two other places that pack ahead are right as they were: a gap is locked whole, and a page is loaded only when it has no locks.

**Test.** `a_shared_entry_keeps_the_version_whose_install_comes_last` in the node's `scenarios/chains.rs`, which fails without the fix.
