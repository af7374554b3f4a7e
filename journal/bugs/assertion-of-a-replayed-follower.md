# Nothing asserted that a follower which the replay found had had a true row

Area: fast-paths. Kind: promise. Outcome: no bug.

Listed without a script. `handle_logged` asserted that a logged follower had not lost its predecessor, but left out a commit from an earlier
era, since a new era gives up on every predecessor. A chain now remembers whether an owner *said* that an offer had failed, and that is
asserted in every era.

No failure was hidden there: the simulator's `--chains` and `--sql` runs pass with the assertion.
