# Some bad input gave XX000, and the fuzzer passed it

Area: hangs. Kind: promise. Outcome: fixed.

Listed without a script. `pg_options_to_table` took a NULL for a string, and a binary multirange a NULL for a range.
They give 22004 and 22P03. `types/tests/malformed.rs` damages the binary form of every type, which is how the second
was found, and gives every function arrays of NULLs.

The fuzzer excused three messages that PostgreSQL 15 also gives as XX000, and every XX000 in a script that mentioned
one. It now excuses none. A malformed `hstore` is 42601, and a procedure's null record 22004.
