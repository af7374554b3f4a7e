# A wait for the definitions ignored timeouts and cancel requests

Area: hangs. Kind: promise. Outcome: fixed.

Newly found, by an audit on full disks. A session that must read the catalog again waits for any DDL that is being committed, whichever table it wants. If that commit's log was slow, no
timeout ended the wait, since the reading is an errand, which knew nothing of its statement.

Every read of an errand now watches the running statement's interrupt (`catalog/src/errand.rs`), and so do the waits for a turn to read, and the drawing of an object's id. They stop half a second
after it is raised. Stopping at once would be wrong: with a timeout that is shorter than the reading of a large catalog, no statement would ever finish it.

Test: `a_timeout_ends_a_wait_for_definitions_that_are_being_committed` in `cluster/stuck_logs.rs`.
