# A cutover kept the source closed for another database's load

Area: moving. Kind: stop. Outcome: fixed.

Found by a test of the earlier fixes: `cutover_waits_for_a_load_on_the_target.py`.

**Cause.** The slot of the way back is made in the pause, and a new slot waited for the loads of every database.

**Fix.** It came with the feed's recorded events: a new slot waits only for the writers of its own database.

**Test.** `a_new_slot_waits_for_the_writers_of_its_own_database`, in `cluster/feed/losses.rs`.

**Cost.** None.
