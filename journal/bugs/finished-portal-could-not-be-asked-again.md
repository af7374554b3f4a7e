# A finished portal refused FETCH, and an empty one a second Execute

Area: statements. Kind: promise. Outcome: fixed.

An independent test of clients saw both, and kept no script. Each got 55000.

**Cause.** A portal that runs to its end at once keeps no cursor, and only an Execute of one with rows was answered without.

**Fix.** A FETCH or MOVE forward finds no rows in a query's portal, and an empty portal is empty again. Other directions still get 55000.

**Cost.** None.

**Test.** `portals::a_fetch_finds_nothing_in_a_portal_that_ran_to_its_end` and `portals::an_empty_portal_may_run_again`.
