# The default of a polymorphic parameter was rounded

Area: statements. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `polymorphic_default_is_rounded.py`.
`interest(cents anycompatible, rate anycompatible DEFAULT 0.035)` of a bigint gave 0.

**Cause.** Only the given arguments settled the types, and the default was then cast by assignment.

**Fix.** `Binder::instantiate` counts the defaults' types too. If they disagree, that is 42804.

**Test.** `scenarios/alone/names-in-calls.txt`, which PostgreSQL passes too.

**Cost.** Such a default is bound twice. A view that made such a call now gives the wider type, and should be made again.
