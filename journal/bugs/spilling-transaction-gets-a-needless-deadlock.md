# A transaction that spilled could get 40P01 with no deadlock

Area: large-transactions. Kind: promise. Outcome: fixed.

Seen in two of some 450 seeds of the simulator with `--sql`. Others were granted a key before they saw its intent, and the writer then had to wait for them, even under `Skip`.
That is the likely cause; it was never confirmed.

[An intent now holds its key at the owner](../intents-in-pages.md), so that wait is gone, and so is the locker that was made the victim.

Test: `intents::waiters_keep_their_order_as_a_lock_becomes_an_intent_and_its_writer_passes_them`. 320 seeds with `--sql` have passed since, which is too few to say much at that rate.
