# Full stores stopped cleaning with a twentieth of their files still garbage

Area: stores. Kind: stop. Outcome: fixed.

Found by `space::full_stores_clean_their_way_out`, when each batch grew by three bytes. On its smallest disks two stores stayed short for good, and took no page write.

**Cause.** A short store cleaned only segments of which a 16th was garbage. All had a little less.

**Fix.** A 32nd is enough now. Over 100 sizes of disk from 520 to 570 kB, that test's writes stopped on 34 with a 16th, on 17 with a 32nd and on 26 with a 64th.

This moves the point at which a disk counts as full, and can't remove it. The test's smallest size, 540 kB, is near that point: 542.5 to 544.5 kB are among the 17.
The cost is more copying on a disk that is full.
