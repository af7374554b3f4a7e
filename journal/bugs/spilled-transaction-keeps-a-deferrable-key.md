# A spilled transaction kept a deferrable key after ROLLBACK TO

Area: locks. Kind: promise. Outcome: fixed.

`two_phase::clients_on_different_nodes_get_the_answers_of_postgres` found it, and is its test. Another writer of the key waited for a prepared transaction that had no such row.

**Cause.** A free key is locked as it is taken, and a spilled transaction keeps its locks past ROLLBACK TO.

**Fix.** Once it has spilled, it leaves the key to the deferred check.

**Cost.** A later writer's check does not wait for it, and the first to check wins.
