# A function's SET clause was not checked, and maintenance could leave a transaction read-only

Area: privileges. Kind: wrong. Outcome: fixed.

Newly found. ALTER FUNCTION, and CREATE FUNCTION without `check_function_bodies`, took a setting that only a superuser may choose, or a
value that is not valid. Neither had any effect, since a call checks it again, but PostgreSQL would not restore the dump. And a function
that REFRESH ran could make its caller's transaction read-only.

**Fix.** A clause is checked when it is written. Restricted work puts the transaction's mode back along with the settings.

**Test.** `rights.sql` in the differential scripts.
