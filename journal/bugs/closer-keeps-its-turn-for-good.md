# DDL that had waited long and then gave up kept all later DDL on its table waiting

Area: hangs. Kind: stop. Outcome: fixed.

Newly found, by `simulator --seed 171 --stack full`. It came in with the sounding of pages, and no release had it.

**Cause.** Closers of a table lock take turns by a lock on a key. One that gave up released that lock by its ticket, which it took to be the one
before its closing's. A closer that had waited for seconds had sounded the key's page in between, with a ticket of its own. So it released nothing.

**Fix.** A closing remembers its grant. No other place works a ticket out that way.

**Test.** `a_closer_that_has_waited_long_for_its_turn_gives_the_turn_back` in the node's `scenarios/table_locks.rs`, which fails without the fix.
