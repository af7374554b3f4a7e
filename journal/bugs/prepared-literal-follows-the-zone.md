# A prepared statement reads a date or time literal again at each execution

Area: names. Kind: wrong. Outcome: left.

Shown by `names/prepared_literal_follows_the_zone.py`. It was listed without a script. After SET timezone or DateStyle,
a statement that was prepared earlier gives what it would if it were sent anew. PostgreSQL keeps the first reading until
something makes it parse the statement again. Defaults, checks, views and RETURN bodies are not affected: their literals
are settled when they are defined.

**Cause.** Plans are shared by all sessions, so they hold such a literal as text.

**Fix.** None. It would need plans for each zone and style, or the settings of PREPARE to be kept with each statement.
`docs/compatibility.md` states the difference.

**Test.** The known issue's script.
