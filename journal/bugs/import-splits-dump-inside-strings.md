# A comment in the source ran as SQL on the target of an import

Area: moving. Kind: security. Outcome: fixed.

Shown by `moving/import_splits_dump_inside_strings.py`.

**Cause.** The dump was cut at anything that looked like a header.

**Fix.** `dump.rs` cuts it with PostgreSQL's lexer, makes `pg_dump` quote strings the standard way, and removes only the `\restrict` lines that have the dump's own key.

**Test.** In `cluster/importing.rs`: `a_comment_is_not_run`, `odd_tables_and_texts_and_unused_sequences_are_copied`.
