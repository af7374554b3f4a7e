# After inserting a key that another had deleted, a statement drew a lower value than that one

Area: fast-paths. Kind: promise. Outcome: left.

Newly found, by reading. `tests/known-issues/fast-paths/spare_values_outlive_a_freed_key.py` shows it, and passes on PostgreSQL.

**Cause.** A free key does not make a statement give back its spare values, and an insert that is assumed makes no request at all.

**Why it is left.** If every insert ended a streak, a big INSERT would make a round trip for each row. The likely cure is to claim such keys as a draw
by request does, on the condition that no one has written them (`Claim::Late`). That changes how every bulk insert commits, and a key that is locked needs another way.

**Wrong guess.** That a single draw has the fault too. With one draw in place of the script's five, the order is right.
