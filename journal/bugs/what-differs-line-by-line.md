# The other lines of "What differs" can't silently give other rows

Area: statements. Kind: promise. Outcome: no bug.

Newly found: each line of "What differs" in `docs/compatibility.md` and of the differences in
`docs/connections.md` was read for a way to get other data, or write other rows, without an error. Those that
had one have files of their own: `ctid`, regular expressions under "C", FOR KEY SHARE, domains in row types,
and `xml`. Stored function bodies, `nextval('name'::text)` and row-level security were mended along with names
and privileges.

The rest are of four kinds. Some cost only time or take more locks: indexes, exclusion constraints, COPY, DDL,
a cursor's batches. Some give an error where PostgreSQL gives none, or another. Some give a history that
PostgreSQL could have given to clients that arrived in another order: reruns, gaps in sequences, the order of
rows. And some are about the catalogs, and touch no user's row. The byte order of text is the locale that the
database reports.

Lines that were no longer true are gone. Styles of dates and intervals and SET TRANSACTION SNAPSHOT were
listed as refused and work. An evicted node no longer resolves `::regclass` (`cluster/open_transactions.rs`).
`pg_prepared_statements` has its columns. Some thirty of the features listed as missing were tried, and each
is refused with 0A000.
