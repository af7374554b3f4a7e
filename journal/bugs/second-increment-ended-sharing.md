# A second increment of one row ended its sharing

Area: fast-paths. Kind: promise. Outcome: fixed.

A tester found that a transfer which credits a merchant and then charges it a fee had a twentieth of its twin's rate.

**Cause.** A slot has room for one premise, so the second increment locked the row. That made locks of all earlier increments, and ruled out a rank.

**Fix.** Two that are only assumed become one (`Increment::then`), whose guards hold after each step. One that follows a ranked draw is a step of the request's course,
and so is joined too. Under `lazy` and `deferred`, one that follows a reservation gets a shared reservation of its own. One that follows a booking is booked too, and the turn is for both.
The feed's event for a step that was taken ahead now has its statement's place, and its statement's old and new values.

They are not joined across an open savepoint: after a rollback, the owner would have reserved the sum while the commit adds only the first.

The simulator, with its transfers split into halves, found a deadlock in the first version. A second run kept a shared row that it did not know of, since undoing
the further increment had left the slot without a write. A ranked sharer's further increment is also refused where a first would wait for the others.
Under `lazy` it found two more. A further share was sent to the row's chain, by a rule that has gone since. And a deadlock outlasted its breaking, which moved only one of two bookings, so a transaction now has one on a row.

**Tests.** `cluster/repeated_increments.rs`, `alone/repeated-increments.txt`, `lazy/repeats.txt`, `protocol/trips.rs`.
