# A script of lazy increments hung now and then

Area: locks. Kind: promise. Outcome: no bug.

A test showed it, in one run of eight on starved cores. `lazy/reads.txt` waited for a COMMIT that never came.

**Cause.** The script was wrong. Its last case needs the first writer to have its turn, but that one is only booked if the last commit's install is still on its way. The second writer's draw passes a booking, as the manual says, and the first then commits after it.

**Fix.** The script first reads the row, which waits for that install. It expects all that it did.
