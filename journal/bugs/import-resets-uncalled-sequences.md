# An import reset a sequence that was set but not drawn from

Area: moving. Kind: wrong. Outcome: fixed.

Shown by `moving/import_resets_uncalled_sequences.py`.

**Cause.** `pg_sequences.last_value` is null for those.

**Fix.** Each sequence is read itself, with `is_called`.

**Test.** In `cluster/importing.rs`: `odd_tables_and_texts_and_unused_sequences_are_copied`.
