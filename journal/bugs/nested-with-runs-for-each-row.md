# A WITH query in a view ran once for each row of a join

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `answers/nested_with_runs_once_for_each_row.py`: a fee was booked three times.

**Cause.** The operator forgot its CTEs each time that it was opened. And `Node::is_volatile` did not see them, so the planner felt free to run the view for each row.

**Fix.** A CTE is made again only if it reads an outer row. The WITH node says whether any of its queries is volatile, so every rewrite that asks sees it.

**Test.** The scenario `guarded-calls.txt`, which has PostgreSQL's answers and fails on `69d893fa`.

**Cost.** A view with a volatile WITH is no longer searched by a join's key.
