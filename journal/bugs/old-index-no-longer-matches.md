# An index of the last release may not match its rows after the fixes of collations

Area: statements. Kind: wrong. Outcome: left.

Newly found, by starting this build on files that `01ec486` wrote. [Regular expressions](regular-expression-ignored-collation-c.md)
under COLLATE "C", and [the order of `jsonb`](icu-collation-was-ignored.md) under ICU, now give other answers. An index with either in its
expression or predicate holds the old ones, and queries through it missed rows. A plain index of `jsonb`, and a primary key, stayed right.

Nothing rebuilds such an index by itself, as nothing does in PostgreSQL when a collation changes. `docs/operations.md` has it as a step of
the upgrade. With the two real binaries, `tidepool check` named the first such index of each table,
for a missing entry or a surplus one, and found nothing after `REINDEX TABLE`. No test repeats that, since it needs the old binary.
