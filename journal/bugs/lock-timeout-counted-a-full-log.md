# `lock_timeout` ended a commit that waited for no lock

Area: locks. Kind: promise. Outcome: fixed.

A lead of the review of `69d893fa`. With no other client, six of twelve inserts of 7 MB got 55P03, and COMMIT PREPARED got 08007.

**Cause.** A commit that waited for room in its log counted as one that might be waiting for a row.

**Fix.** It no longer does.

**Test.** `stuck_logs::a_wait_for_room_in_the_log_is_no_wait_for_a_lock`.

**Cost.** None.
