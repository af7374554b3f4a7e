# The rarer types cost a transfer nothing

Ranges, `bit`, `money`, `hstore`, `tsvector` and the like share one variant of `Value`, a pointer to a
[`Boxed`](../crates/sql/types/src/boxed/mod.rs). A variant each would have grown every `match` on the hot
path. A type gives its text, its binary format and a sort key. It is stored in the binary format, and
compared, hashed and indexed by the key, so the executor and the trees know nothing of it. `xml` and
`ltree` are plain text that is checked on the way in.

**No second kind of tree.** GiST is a B-tree or, for values that have terms, an inverted index. The answers
are right, and `&&` on a range scans. An exclusion constraint needs no overlap search either: a writer
locks the values of its `=` columns and compares its row with those that share them. That suits "one
booking of a room at a time", and is slow for a constraint with no `=` column.

**Text search follows PostgreSQL's parser, not a library's.** Applications keep `tsvector` values that
PostgreSQL made, and ours must match them. The parser is a [table of states](../crates/sql/types/src/search/grammar.txt).
Of 6,048 random documents, queries, ranks and headlines, three differed at first. All three named one word twice.

**System views that only join other catalogs are SQL** ([views.sql](../crates/sql/catalog/src/system/views.sql)).
Their counters are null rather than zero, because tools advise dropping an index with no scans.

**Definitions are printed when they are made.** Rails and Django compare `pg_get_constraintdef` with
PostgreSQL's text. [printing.rs](../crates/sql/ddl/src/printing.rs) adds its brackets and casts, and the result is
kept only if it binds to the same expression. So a gap in the printer shows as other words, never as another meaning.
