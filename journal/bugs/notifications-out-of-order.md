# Notifications about a hot row came out of commit order

Area: fast-paths. Kind: promise. Outcome: fixed.

Shown by `fast-paths/notifications_out_of_order.py`.

**Cause.** Notifications sort by a snapshot from just before their commit. A transaction took it while its locks were only assumed, or its
predecessors in a chain had not committed.

**Fix.** It stops speculating first, if anyone listens.

**Test.** `notifications_about_a_hot_row_come_in_the_order_of_its_versions` in `cluster/shortcuts.rs`, which failed before.

**Cost.** Writers of a hot row that notify a listener take turns, one sync each.
