# Unused channels held up a node's notifications

Area: stalls. Kind: promise. Outcome: fixed.

A tester found it. In `unused_channels_hold_up_notifications.py`, a listener on 5,000 channels left, or its node died, and other listeners heard nothing for seconds.

**Cause.** The task that reads a node's inbox also unlisted unused channels and those of departed nodes, with one commit for each.

**Fix.** That is a task of its own. It takes turns, a channel at a time, with the paying of entries that are owed.

Test: `notifications_arrive_while_unused_channels_are_unlisted`. It costs nothing.
