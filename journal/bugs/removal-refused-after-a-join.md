# A store's removal was refused just after another had joined

Area: stores. Kind: promise. Outcome: fixed.

`tidepool remove-store` said that only two other stores were well, though a third had just answered `/ready`. The leader judges by the stores' reports, and had not heard that one yet.
The leader now says so with a refusal of its own, and after that one the command asks again for four seconds. Nothing was lost, and no release has it.

**Test.** `healing::every_store_is_replaced_and_nothing_else_restarts`, which failed in two of eight runs on a busy machine.
