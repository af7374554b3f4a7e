# An import ran the field of a role's EXTRACT as SQL

Area: moving. Kind: security. Outcome: fixed.

Newly found, as a sibling of [the dump that was split inside strings](import-splits-dump-inside-strings.md). Whoever could define a view
at the source became a superuser of the target, even in a dry run.

**Cause.** PostgreSQL takes any string as the field of an EXTRACT, and prints it without quotes. So the dump itself has the statements.

**Fix.** `printable.rs` searches the source's stored expressions, and the import refuses a source in which a field is not a word. No such
expression can be evaluated, so nothing of use is refused. It also refuses if a function or a trigger was replaced during the dump.

**Test.** `cluster/importing.rs::the_field_of_an_extract_is_not_run` and `a_function_that_is_replaced_during_the_dump_stops_the_import`.
tidepool itself prints such a field in quotes: `cluster/meanings.rs::a_field_of_extract_that_is_no_word_is_printed_in_quotes`.
