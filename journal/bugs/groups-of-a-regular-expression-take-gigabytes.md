# A regular expression with thousands of groups took gigabytes and a minute

Area: statements. Kind: stop. Outcome: fixed.

`growth::no_size_of_any_construct_harms_a_node` found it, on a machine that was slow to give out memory. With 4,000 groups, `~` took 3 GB and 4 s,
and `regexp_replace` 4 GB and a minute, past any timeout.

**Cause.** The library's slowest search keeps the bounds of every group in every state, even to say whether there is a match. The estimate of the work counted only the states.

**Fix.** Matches are found by automata without groups. A third one finds the groups when they are asked for, within the match, and its memory and work are counted (`pattern/groups.rs`).

**Cost.** A function that needs groups goes over its match once more. One that needs about a thousand gets 0A000.

**Test.** `limits::thousands_of_groups_cost_nothing_unless_they_are_asked_for`, and a line of `growth.txt`.
