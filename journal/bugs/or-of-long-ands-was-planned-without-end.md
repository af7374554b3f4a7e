# An OR of two long ANDs was planned past any timeout

Area: stalls. Kind: stop. Outcome: fixed.

A lead of the review of `69d893fa`. It has no script. With 30,000 terms on each side, a timeout of 1 s had not come after 100 s.

**Cause.** For each term of the first side, `common_parts` copied and searched the whole second side.

**Fix.** It looks only for terms that could join tables, for 64 at most, and takes each side apart once.

**Test.** `an_or_of_two_long_ands_is_planned`.

**Cost.** A join's condition that comes after 64 others in each side of an OR is not found.
