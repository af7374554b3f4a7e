# An encrypted store refused a fresh disk for its logs

Area: stores. Kind: promise. Outcome: fixed.

`stores/encrypted_log_disk.py` showed it. The check for a key took `lost+found` for data. Both checks for an empty directory are now one function.

Test: `takes_one_with_a_key_too`, in `process/directory.rs`.

With the fix taken out again, a test named here was seen to fail.
