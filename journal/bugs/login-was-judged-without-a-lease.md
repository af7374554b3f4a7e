# A node that was cut off turned down a right password

Area: access. Kind: wrong. Outcome: fixed.

Found by an independent check of clients' records: `cut_off_node_refuses_a_right_password.py`. After a new password, role or database was acknowledged elsewhere, the node gave 28P01, 28000 or 3D000,
and so libpq did not try its next host. The console could take a former password from such a node.

**Cause.** A login read the node's copy of the catalog. Only one that passed went on to a read that needs the lease.

**Fix.** The catalog for a login is read only under a lease. Without one the answer is 57P03, and the console asks the next node.

**Cost.** While no node has a lease, the console takes only the link from `tidepool console`.

**Test.** `late_leases::it_judges_no_login_by_the_roles_that_it_last_knew`.
