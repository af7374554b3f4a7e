# A later setting unlocked an earlier increment

Area: fast-paths. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `locks/later_deferred_setting_unlocks_an_earlier_increment.py`: two open transactions passed a row that they used as a mutex, and paid 160 against a limit of 100.

**Cause.** Whether an assumed increment excludes others was decided when it was settled, by the setting of that moment. A function's SET clause had changed that.

**Fix.** The row's slot records it when the increment is made, and all three places that asked the setting ask that. The commit had the same fault, by reading: it
could pass on rows that a function had written under `locked`. It now remembers that setting.

**Test.** `kept_locks::an_increment_keeps_the_setting_that_it_was_made_under`, which fails on `69d893fa`. The commit's part has none.

**Cost.** None.
