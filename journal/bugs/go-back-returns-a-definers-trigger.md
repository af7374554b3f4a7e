# A return gave back a definer's trigger that had been dropped

Area: moving. Kind: security. Outcome: fixed.

An independent test of [an earlier fix](go-back-returns-a-dropped-view.md) found it, with `go_back_returns_a_dropped_definers_trigger.py`. A role could credit accounts again, and `go-back` had named nothing.

**Cause.** Only privileges on dropped objects were named, and firing a trigger needs none on its function.

**Fix.** It names each trigger of a SECURITY DEFINER function that only PostgreSQL has. A test of this fix then showed the same with a trigger that was disabled, or given another function. Those are named too.

**Cost.** One that the import left out, or that was renamed on one side, needs `--accept-old-rights` too.

**Test.** `way_back::a_definers_trigger_that_was_dropped_on_tidepool_is_named`.
