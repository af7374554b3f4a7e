# A `name` of over 63 bytes was cut in binary format

Area: statements. Kind: wrong. Outcome: fixed.

A lead of the review of `69d893fa`. PostgreSQL cuts only the text format.

**Cause.** The binary format was read as text.

**Fix.** It gets 42622.

**Cost.** None.

**Test.** `a_binary_name_is_not_cut` in `types/tests/malformed.rs`.
