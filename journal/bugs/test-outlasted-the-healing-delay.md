# A test restarted a store more slowly than the others heal

Area: stores. Kind: stop. Outcome: no bug.

Found by CI on a loaded machine. `a_missing_store_and_two_empty_disks_are_given_up_apart` waited in vain for a store that should serve after the first `accept-loss`.

**Cause.** The test restarts store 5 before its fault. That took over 3 s, so the others moved its copies, as CI's log shows. Store 1 then shared a slice with an emptied disk, and rightly waited for the second `accept-loss`, which `status` named and which ends the wait.

**Fix.** The other stores are paused until store 5 listens again. With 3.5 to 9 s put before the restart, the test failed 10 times of 10 without the pause. With the pause and 4 to 10 s it passed. A review found it as strict as before, and noted what is left: a store that listens and then stays silent for 3 s would still fail the test.
