# A regular expression knew all of Unicode's letters under COLLATE "C"

Area: statements. Kind: wrong. Outcome: fixed.

Newly found, in going through what the documents listed as different. `name ~ '^\w+$'` passed an umlaut that
PostgreSQL turns down, in a CHECK too. The binder now marks the pattern, and the translation keeps its classes
and cases to ASCII. An index whose expression or
predicate is such a search must be rebuilt with REINDEX if its table has text beyond ASCII.

Test: `crates/sql/pgwire/tests/scenarios/alone/collated-arguments.txt`. It was played against `01ec486`, and
failed there.
