# A column named `system_user` stopped pg_dump 15

Area: moving. Kind: promise. Outcome: fixed.

Found by a test of dumps: `moving/one_object_stops_pg_dump.py`. The dump of the whole database failed with 0A000.

**Cause.** The parser has PostgreSQL 18's grammar, which reserves the word. Version 15, which tidepool reports, does not, so its `pg_dump` leaves it unquoted.

**Fix.** A text that fails to parse at that word is parsed again with it as a name (`query/src/later_keyword.rs`). So only texts that were errors change.

**Test.** `dumps::the_name_system_user_comes_back_from_a_dump`.

**Cost.** None for other statements.

**What is left.** `SELECT system_user FROM t` parses, as a function that tidepool lacks. `pg_dump --inserts` sends that. Always taking the word for a name would silently give a view of a later version the column in place of the function.
