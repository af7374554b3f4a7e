# DETACH PARTITION made orphans under a foreign key that was NOT VALID

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/detach_ignores_not_valid_key.py`. DETACH validated each foreign key again, and so left out those that had never been
valid. It now looks, under every key, for a child whose parent is in the partition. Older orphans are no reason to refuse.

Test: `together/whole-families.txt`.
