# A store that woke from a pause waited for good for a dead one

Area: stores. Kind: stop. Outcome: fixed.

A tester paused one store of four for eight seconds, killed a second, and let the first go on. The cluster stayed down, though every arbiter ran.

**Cause.** The woken store first read the old heartbeats that had waited for it. So it still took itself for whole, and said that it missed the dead one. The third store agreed, and raised the dead one's boot number.
That voided the dead one's echo of the panel, on which the woken store's return depends.

**Fix.** A word counts towards a write-off only if its sender's boot number is the current one, as it already had to for panels and warrants. No rule was added: a write-off may always be left undone.

Test: `so_does_one_that_wakes_and_misses_the_dead_peer_before_it_hears_of_its_own_write_off` (stores). It costs nothing.
