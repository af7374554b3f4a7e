# A prepared statement read a date or time literal again at each execution

Area: names. Kind: wrong. Outcome: fixed.

Shown by `names/prepared_literal_follows_the_zone.py`. After SET timezone or DateStyle, a statement that was prepared
earlier gave what it would if it were sent anew. So did an open cursor, and PL/pgSQL. `'now'` moved on too.

**Cause.** Plans are shared by all sessions, so they held such a literal as text.

**Fix.** The literal gets its value when it is bound, from a `Reading`: the zone, the styles and, for a statement that
is kept, the time. A plan that has used its reading is shared only with sessions whose own agrees. A prepared
statement keeps its reading when it is bound again, and a session keeps one for each fragment of PL/pgSQL. PostgreSQL
reads the literal anew whenever it happens to drop a plan, which nothing can rely on.

**Cost.** Sessions in different zones that take turns at one such fragment bind it each time, and so do any two if it
says `'now'`.

**Test.** `literals_keep_their_first_reading` in `crates/sql/pgwire/tests/protocol/scenarios.rs`.
