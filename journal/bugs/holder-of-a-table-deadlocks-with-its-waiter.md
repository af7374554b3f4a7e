# One who held a table deadlocked with its waiter, if it took a stronger lock

Area: schema-changes. Kind: promise. Outcome: fixed.

A test of an earlier fix found it, `locks/exclusive_lock_deadlocks_with_a_second_lock.py`. Its siblings are older: a reader that goes on to ALTER a table
while another ALTER waits for it, or a writer that truncates it while LOCK waits. PostgreSQL lets the holder go first. Here one of the two got 40P01.

**Cause.** One of PostgreSQL's modes is up to four table locks here, and a closer holds the earlier ones, and its turn at the next, while it waits.

**Fix.** A closer says which locks it is after (`Request::Intend`). If a cycle leads through a wait for it that nothing it held before would have caused,
the coordinator has it let go of those and begin again (`coordinator/deadlock.rs`). Making EXCLUSIVE a single lock would have mended two of the script's three cases, and none of the siblings.

**Test.** The scenario `stronger-table-locks.txt`.

**Cost.** The holder waits until the cycle is found, which takes two or three rounds of 50 ms for each closer in its way. With NOWAIT it fails. The reports to the coordinator have one more list.
