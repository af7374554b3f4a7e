# The catalogs left out some options, and printed moments in UTC

Area: statements. Kind: wrong. Outcome: fixed.

A known issue of `d6ca74a0`. `security_barrier=false` and a sequence's UNLOGGED did not show, and a default's moment ignored the session's zone.

**Cause.** The stored forms had no place for those options, and a definition is kept as text.

**Fix.** A view keeps its options as they were written, and a sequence its UNLOGGED, which follows its table's. Defaults, checks, indexes, triggers and partition bounds print their moments in the session's zone (`query/src/moments.rs`).

**Cost.** None. Older views show the options that are on.

**Test.** `declared.sql` of the differential scripts.
