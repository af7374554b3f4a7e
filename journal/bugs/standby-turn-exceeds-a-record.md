# A standby's turn could exceed the largest record

Area: backups. Kind: loss. Outcome: fixed.

Listed without a script, and confirmed only by reading. A turn took commits until it had 4 MiB, so it could hold nearly that and then one of the largest size. It also adds its position.

A commit that does not fit beside the others now goes alone, and a turn is exempt from the limit, which its commit has met at the first site (`Commit::is_history`). A log entry has 16 MiB to spare.

Test: `archives::a_turn_may_be_a_little_larger_than_the_largest_commit` sends such a turn to a node. A real commit that large needs the overhead of millions of tiny rows.
