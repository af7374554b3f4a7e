# The last fix for the simulator's seed 430 had no scripted test

Area: stores. Kind: promise. Outcome: fixed.

Listed without a script. A detour whose shortcut ends at a retired page must resume its walk, and only a seed's course showed that.

Test: `a_shortcut_that_ends_at_a_retired_page_resumes_the_walk`, in `cache/src/detour.rs`. The fix itself was right.

With the fix taken out again, a test named here was seen to fail.
