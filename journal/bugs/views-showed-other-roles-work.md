# Any role could watch other roles' loads, index builds and sessions

Area: access. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa`: `access/views_show_other_roles_work.py`.

**Cause.** The views hid only a session's query and address, and `pg_database_size` checked nothing.

**Fix.** All that PostgreSQL withholds is null, in `tidepool_activity` too. A database's size takes CONNECT or `pg_read_all_stats`.

**Cost.** A monitor needs `pg_monitor`, as the manual has always said.

**Test.** `what_another_role_is_doing_is_for_monitors_alone` in `cluster/rights.rs`.
