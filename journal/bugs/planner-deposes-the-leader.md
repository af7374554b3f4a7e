# The planner kept deposing the leader of many stores

Area: stores. Kind: stop. Outcome: fixed.

204 stores in three zones had 28 elections in 40 s, while idle.

**Cause.** The leader planned from scratch ten times a second, in quadratic time, on the thread that sends its heartbeats.

**Fix.** It plans on another thread, only after a change, from a queue for each zone ([the figures](../store-planner.md)).

Tests: the store's `planner::candidates` and `healing::the_planner_rests_while_nothing_changes_and_misses_no_move`. `benchmarks/run many-stores` counts the elections.
