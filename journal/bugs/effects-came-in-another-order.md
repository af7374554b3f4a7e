# SET's expressions and unread WITH queries ran in another order than PostgreSQL's

Area: statements. Kind: wrong. Outcome: fixed.

Newly found. SQL leaves both open, but they decide which row gets which value of a sequence. SET now goes by
the order of the columns, and the last WITH query is completed first.

Test: the end of `crates/sql/pgwire/tests/scenarios/alone/order-of-effects.txt`. It was played against
`01ec486`, and failed there.
