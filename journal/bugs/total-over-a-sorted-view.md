# A total over a sorted view counted only one page

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `answers/total_over_a_sorted_view_counts_one_page.py`: `count(*) OVER ()` with LIMIT 3 gave 3 for 100.

**Cause.** `plan_window` took any Sort below a window for the window's own, and repeated the LIMIT there with ties by that Sort's keys.

**Fix.** It goes by the window's own keys, and checks that the Sort has just those.

**Test.** The scenario `guarded-calls.txt`, which has PostgreSQL's answers and fails on `69d893fa`.

**Cost.** A window with no keys reads all of a sorted subquery.
