# A store's removal was refused just after another had joined

Area: stores. Kind: promise. Outcome: fixed.

`tidepool remove-store` said that only two other stores were well, though a third had just answered `/ready`. The leader judges by the stores' reports, and had not heard that one yet.
The command now asks again for four seconds before it takes a refusal as final. Nothing was lost, and no release has it.

**Test.** `healing::every_store_is_replaced_and_nothing_else_restarts`, which failed in two of eight runs on a busy machine.
