# A COPY whose condition called a function missed a parent later in its file

Area: bulk. Kind: promise. Outcome: fixed.

`copy_with_a_condition_misses_a_later_parent.py`, from a test of the fixes to large statements. From 4 MB on, a valid COPY got 23503.

**Cause.** A load came to be written in parts in four ways, and only one put off the checks of a table that refers to itself. Two others failed such a load, with 40P01 or 40001.

**Fix.** All four put them off.

Test: cluster `large_statements::a_load_in_parts_finds_a_parent_in_a_later_part`. Cost: the keys take memory up to half of `work_mem`, and then a temporary file.
