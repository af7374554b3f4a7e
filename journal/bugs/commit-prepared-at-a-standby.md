# A site that had stepped down acknowledged COMMIT PREPARED

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. A node was paused through a switchover. When it had joined again, the payment was committed there, and later applied a second time.

**Cause.** Only the ordinary start of a transaction asked again whether the site was a standby. COMMIT PREPARED, slots and messages began their own.

**Fix.** A node counts its *doubts*: each join, and each loss of its clearance. A session compares that count before each statement, transaction and commit, and reads the role again if it has changed.

**Test.** `two_writers::a_node_that_slept_through_a_step_down_...`, and `a_node_that_outlasts_its_stores_...`, which needs no race.

**Cost.** One atomic load for each statement and commit.
