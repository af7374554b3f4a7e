# A stale route walked along a whole level of inner pages

Area: hangs. Kind: promise. Outcome: fixed.

The simulator's seed 430 (`--stack full`) found it, once other changes had moved its timing: a reverse scan waited 1.5 s with no fault and no lock.

**Cause.** The node's copy of an upper page was from before the tree had grown. So it fetched some 200 inner pages one after another, by their right links.
An operation that walks along leaves soon asks for fresh routes, but a walk among the copies themselves never did.

**Fix.** After two steps to the right, and each time that they have doubled, the copies above are fetched again, unless they are newer than the walk.
It costs nothing while no copy is missing.

**Test.** `a_reverse_scan_soon_notices_that_the_last_inner_page_has_become_a_hundred`: up to 298 hops in a row without the fix, and 18 with it.
