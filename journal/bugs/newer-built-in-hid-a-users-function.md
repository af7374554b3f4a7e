# A built-in of PostgreSQL 16 to 18 hid a user's function

Area: statements. Kind: wrong. Outcome: fixed.

The review of the promises found it in the changelog of `69d893fa`. A program with its own `uuidv7()` or `any_value` silently got ours, from a server that calls itself version 15.

**Cause.** `pg_catalog` comes first in the search path.

**Fix.** Such a built-in gives way to any function on the path that fits the call. Stored definitions keep the one that they chose.

**Test.** The scenario `unlike/own-newer-functions.txt`.

**Cost.** A program that has both, and wants the built-in as in PostgreSQL 18, must write `pg_catalog`. An earlier release's index that may reach such a function is rebuilt once.
