# CREATE TABLE AS lost the domain of a UNION, a function or a COALESCE

Area: statements. Kind: wrong. Outcome: fixed.

The new table then took values that the domain forbids. Only a plain column, or a cast in the outermost select list,
kept it. The binder now notes which expressions are of a domain, by PostgreSQL's rules (`Binder::note_domain`). A
sibling: a field of a PL/pgSQL `record` that was read from such a column could be given any value.

**Test.** The end of `crates/sql/pgwire/tests/scenarios/alone/columns-and-domains.txt`.
