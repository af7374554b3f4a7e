# After ADD COLUMN, a view with `(f()).*` showed or stored other columns

Area: names. Kind: wrong. Outcome: fixed.

Shown by `names/refresh_stores_shifted_columns.py`.

**Cause.** Only `name.*` was spelled out when a view was made, and REFRESH took values by position.

**Fix.** The binder reports what each star stands for, and all are spelled out. REFRESH also refuses a query whose
columns have other types than the stored ones.

**Test.** `following.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
