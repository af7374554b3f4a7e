# A ctid could be kept past its statement, and then matched a changed row

Area: statements. Kind: wrong. Outcome: refused.

Newly found, as a sibling of the purge by `ctid`. Only a bare column of type `tid` was refused. In a PL/pgSQL
variable or a function's argument it lived on, and a later DELETE took a row that had been updated since.
Inside a record or through `format` it was printed as bytes. `Type::refuse_tid` now guards results, variables,
casts to text, and all functions but those that count it or pass it on.

Test: `crates/sql/pgwire/tests/scenarios/unlike/kept-ctid.txt`. It was played against `01ec486`, and failed
there.
