# A store that was upgraded on a full disk could not tell a bad sector

Area: stores. Kind: stop. Outcome: fixed.

From a reading of the code. With the file taken away and the disk filled, a store's `witness` stayed empty. Without it no EIO counts as damage, so a bad sector ends the store at each start.

**Fix.** The file takes its space from the reserve.

Test: `a_store_that_starts_on_a_full_disk_makes_its_witness_files` in cluster `full_disks`. Cost: 32 KiB of a full store's reserve, once.
