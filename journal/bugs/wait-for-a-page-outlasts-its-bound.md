# A large statement waited twice for a page

Area: stalls. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/wait_for_a_page_outlasts_its_bound.py`). Large statements failed after 60 s and not 30, and `pg_stats`
waited 30 s for each table.

**Cause.** The planner's sample, `pg_stats` and the leaders of workers all hid a lack of answers, and went on to wait again.

**Fix.** A plan waits 5 s for its sample, and then does without. `pg_stats` fails, where it left the table out. A worker that got no answer fails its
query, write or build of an index.

**Test.** `neither_workers_nor_samples_make_a_statement_wait_twice`.

**Cost.** A statement that is planned meanwhile fails after 35 s. On very slow stores a plan may lack statistics.
