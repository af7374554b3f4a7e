# A READ COMMITTED transaction got 40001 for a promise that it could not keep

Area: fast-paths. Kind: promise. Outcome: fixed.

Shown by `fast-paths/promise_outlives_speculation.py`.

**Cause.** A draw that is usually the last promises that the commit comes next. A transaction that answered its client instead left its chains
only if it followed or had forecast, so the promise was found broken when it could no longer run again.

**Fix.** A promise is one more reason to leave the chains before any answer. It is then broken while the transaction can still run again, unseen.

**Test.** `a_draw_that_is_usually_the_last_lets_a_block_go_on` in `cluster/shortcuts.rs`, which failed before.
