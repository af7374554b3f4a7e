# A statement that had waited for a row got 40001 for a deletion that came before it

Area: snapshots. Kind: promise. Outcome: fixed.

Shown by the simulator with `--sql`, once in 400 seeds: "the snapshot is too old", in fair weather, for an increment that had
been turned away by a large transaction's lock.

**Cause.** The waiter was told that it had waited since its row's last write. A leaf dates every absent key by the last deletion that
it has forgotten. If that deletion, of any other row, was younger than the awaited row, both of that row's marks looked new.

**Fix.** It has waited since the later of the two (`Leaf::unchanged_since`). Whatever takes the row away is stamped above both.

Test: `survivors.rs::a_waiter_has_waited_since_no_earlier_than_a_deletion_that_was_forgotten_before_it_came`. Cost: none.
