# Another node's death failed a waiter whose row had been replaced just before its wait

Area: locks. Kind: promise. Outcome: fixed.

A row was deleted and inserted again. An UPDATE came right after, and waited for it. When another node died, the UPDATE got 40001.

**Cause.** A waiter without a snapshot that asks again dates its row by the newest timestamp that its shard knew. That could lie before the deletion.

**Fix.** If a row may have come to its key within the last two rounds, its owner tells each waiter when it was written (`Outcome::Dated`).

**Test.** `a_waiter_that_asks_again_keeps_a_row_that_came_just_before_its_wait` in `node/tests/scenarios/survivors.rs`.

**Cost.** A look at three marks for each wait on a row that was written lately, and a message if one is new.
