# A statement that had waited for a row wrote to another that had taken its key

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `late_waiter_writes_to_another_row.py`, with half a second of lost packets. These siblings needed no fault:

- a second run that was held up for 0.2 s by another row;
- an increment that was turned into a lock for a later read, which waited behind a deleter with no snapshot;
- a statement by a unique key, when the holder gave that key to another row;
- a list of primary keys, when a later row was replaced during the wait for an earlier one;
- a statement that ran again because its row had moved, and found a new row under the old key.

**Cause.** A statement by key waits without a snapshot. A deleter waited four rounds for it to take one, and nothing noticed if that was not enough.

**Fix.** The refusal says since when the statement has waited, and a mark of the key after that gives 40001
([the design](../rows-that-change-their-key.md)). A change of a unique key turns waiters away as a deletion does.

Tests: `cluster/replaced_rows.rs`, `racing/unique-key-changes-hands.txt`, `queueing/moved-rows.txt`, and
`survivors.rs::a_waiter_that_asks_again_is_given_only_the_row_that_it_waited_for`.

Cost: a byte in each lock request, and no message. A request that asks again after a wait for another row costs its owner two lookups. A statement that was turned
away pays two more round trips.

**Two siblings, by a unique key that is not the primary one.** A second reader found the first, and the second was found in the code.

- If the awaited row also got another primary key, the statement ran again, and took whichever row had the unique key by then. It now
  runs again only if no row has that key, or one that differs in nothing but the primary key. A mark on the entry would be exact,
  but every DELETE would pay for it. Test: `a_second_run_after_a_move_takes_no_other_row_by_a_unique_key`.
- An eviction lost the waiter's place, so the change of the unique key turned no one away. Such an update now leaves a third mark,
  at which the owner looks when the waiter asks again. The test in `survivors.rs` has that mark. No test takes it through SQL and an eviction together.
