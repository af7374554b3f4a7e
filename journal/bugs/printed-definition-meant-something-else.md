# A printed definition called another overload than the kept one

Area: statements. Kind: wrong. Outcome: fixed.

A known issue of `d6ca74a0`. After a restore, a call in a check, an index, a generated column or an old view reached a later overload. An old view with a bare `tableoid` beside a join did not restore.

**Cause.** A kept text is bound among the functions that it had, and by the rules of its release. A dump has only the text.

**Fix.** Printing binds the text again among all overloads (`ddl/src/exact_names.rs`). If a call goes elsewhere, it gets PostgreSQL's casts and VARIADIC ARRAY. An old `tableoid` gets its table.
Nothing stored changes, so no upgrade is needed, a standby prints rightly, and none of [the troubles of kept casts](restored-view-called-another-overload.md) arises.

**As in PostgreSQL,** a restored cast to a domain with a length cuts a longer string, and no cast keeps a polymorphic call from a later exact overload.
`pg_get_expr` knows an expression only by its text, so it gives 0A000 if one table has the same text with two meanings.

**Cost.** Printing a text that calls an overloaded function binds it two to three times.

**Tests.** `dumps::a_dump_keeps_calls_from_later_overloads_wherever_they_stand`, `last_release::its_definitions_are_printed_as_what_they_mean`.
