# Advisory locks used up a node's descriptors

Area: stalls. Kind: stop. Outcome: fixed.

Found by the test of `7ffefd9b` (`stalls/advisory_locks_use_up_the_nodes_descriptors.py`). With 600 holders and 1,024 files, logins and `/ready` got no answer.

**Cause.** Each holder's socket was duplicated for the supervisor, and the limit on clients counts one descriptor for each.

**Fix.** The supervisor shares the connection's own socket, through a weak reference.

**Test.** `being_ready_to_cut_off_holders_takes_no_descriptors`.

**Cost.** An uncontended mutex around each use of a client's socket. It was not measured.
