# On slow disks, one node's join ended every lease

Area: stalls. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/join_on_slow_disks_ends_every_lease.py`). With syncs of a second, a join, leave or death aborted the open
transactions of all other nodes.

**Cause.** A grant named its voter's uncommitted revision, and nodes dropped such grants.

**Fix.** It names the committed one ([why that is safe](../leases-beside-slow-disks.md)).

**Test.** `an_entry_that_is_slow_to_commit_ends_only_the_lease_that_it_is_about`. It replaces a test that demanded the bystander's lapse.

**Cost.** None.
