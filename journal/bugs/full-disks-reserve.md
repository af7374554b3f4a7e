# LOCK TABLE let any commit use up the reserve of full disks

Area: stores. Kind: stop. Outcome: fixed.

`stores/full_disks_reserve.py` showed it.

So that DROP could commit, any transaction that had closed a table lock was let through. Now it must drop a tree, and write nothing but the catalog. So other DDL, and `TRUNCATE ... RESTART IDENTITY`, get 53100.

Test: `only_a_drop_commits` in the node's scenarios.

With the fix taken out again, a test named here was seen to fail.
