# A write through a view of a view checked nothing of the inner one

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/write_through_nested_view.py`, `privileges/check_option_of_inner_view.py`. A role that could only
read a view changed rows that a policy hid, and CHECK OPTION was skipped.

**Cause.** The view was bound as a query, and the table was then picked out of the plan.

**Fix.** `bind/target.rs` descends view by view. Each level checks the privilege of the role above it, and adds its
condition if it or a cascading view above has a CHECK OPTION.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
