# A cursor that was to be planned for all its rows was planned for some

Area: statements. Kind: promise. Outcome: fixed.

CI found it: `a_cursor_gives_its_first_rows_without_a_sort` failed once, since with `cursor_tuple_fraction = 1` its cursor had read under 30,000 rows. It then passed 138 reruns.

**Cause.** `rows_for_cursor` took the fraction of the whole plan's estimate, and planned again for so many rows, also with a fraction of 1. That may choose a plan without a sort, which no query without a limit gets.
For the test's query the choice turned between fractions of 0.7 and 0.9, by estimates from a sample of leaves, which differs from run to run. With `ORDER BY p.id` it went wrong at once.
That run's plan was not kept, so this is the likeliest cause and no certain one. A node that takes over 2 s to report its counts is left out of them, which would look the same.

**Fix.** With a fraction of 1 a cursor has its query's plan, as in PostgreSQL.

**Test.** `plans::a_cursor_that_is_planned_for_all_its_rows_has_the_plan_of_its_query`.

**Cost.** None.
