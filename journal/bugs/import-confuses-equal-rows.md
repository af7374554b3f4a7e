# An import deleted a row that was only equal to the source's

Area: moving. Kind: wrong. Outcome: fixed.

Listed without a script.

**Cause.** Without a key, rows were compared by a cast to text, which drops the trailing spaces of `bpchar`.

**Fix.** They are compared by how they print.

**Test.** In `cluster/importing.rs`: `whatever_the_source_allowed_is_applied`.
