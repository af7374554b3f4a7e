# A field of a query's row lost its domain

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of the fixes (`answers/field_of_a_querys_row_loses_its_domain.py`). `kind((r).e)` chose the overload for floats, and an `anyelement` was not rounded.

**Cause.** An earlier fix took the domains out of such rows' types, since a UNION of two that differed only there lost its fields.

**Fix.** They are back, also in `ROW(...)`. Rows that differ only in domains have a common type, with the domains that all share.

**Test.** The scenario `domains-in-calls.txt`.

**Cost.** In binary, such a field has its domain's oid, as in PostgreSQL.
