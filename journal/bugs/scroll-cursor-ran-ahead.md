# A SCROLL cursor ran its whole query when it was declared

Area: statements. Kind: wrong. Outcome: fixed.

Newly found. `DECLARE c SCROLL CURSOR FOR SELECT pay(id) ...` paid everyone, though one row was fetched. The
cursor stored all its rows so as to go backward. It now keeps those that it has made, and makes no more than
are asked for.

Test: `crates/sql/pgwire/tests/scenarios/alone/order-of-effects.txt`. It was played against `01ec486`, and
failed there.
