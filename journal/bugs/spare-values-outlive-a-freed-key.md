# After inserting a key that another had deleted, a statement drew a lower value than that one

Area: fast-paths. Kind: promise. Outcome: fixed.

Newly found, by reading.

**Cause.** A free key did not make a statement give back its spare values, and an insert that is assumed makes no request at all.

**Fix.** A lock that finds a key deleted ends the streak. An insert that is assumed while there are spare values is claimed on the condition that no one has
written its key since the transaction began (`Claim::Late`), which a gap may now stand for too. A parent that is assumed to exist ends the streak as well.

**Cost.** A leaf that has forgotten a deletion dates all its free keys by that. A big INSERT into such leaves draws in shorter runs, and runs twice if that
deletion came after it began.

**Wrong guess.** That a single draw has the fault too. With one draw in place of five, the order was right.

**Test.** `spare_values_do_not_outlive_the_insert_of_a_key_that_another_has_freed` in `cluster/shortcuts.rs`.
