# `status` did not say that a way back had stopped

Area: moving. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa`: `moving/tools_overlook_the_state_of_a_way_back.py`.

**Cause.** No node reported on slots.

**Fix.** The feed's scribe counts the way back's slots that are lost or unread, and times how long a position stays unconfirmed. The status names both. A new scribe starts that time anew.

**Cost.** One more read of the slots a second, while there are any.

**Test.** `way_back::the_status_names_a_way_back_that_has_stopped_or_is_behind`.
