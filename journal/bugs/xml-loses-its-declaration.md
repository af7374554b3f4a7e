# An xml value lost its declaration when it was stored

Area: statements. Kind: wrong. Outcome: fixed.

PostgreSQL keeps `<?xml version="1.0" encoding="UTF-8"?>`, leaves it out when it shows the value, and gives it back in
a cast to text. Here it was left out on the way in.

**Cause.** An `xml` was held as a plain text, and printing goes by the value, so showing could not be told from
casting.

**Fix.** It is a kind of value of its own, which keeps what was written. Its stored form is the same text as before.
An older node that gets such a constant in a scan's fragment can't read the fragment, and returns its rows instead.
Values that were stored earlier stay without their declarations.

**Test.** `crates/sql/pgwire/tests/scenarios/alone/xml.txt`.
