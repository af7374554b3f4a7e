# LOCK TABLE left out children, and partitions that were made meanwhile

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/lock_table_misses_children.py`. It listed only partitions, and only before it waited. It now includes the tables that
inherit, and lists them all again until nothing has changed. A sibling: a partition could be made while the lock was held, and then written
to. The lock now keeps that waiting.

Test: `together/whole-families.txt`.
