# After an upgrade, a restart made the nodes run release 0.6, and the cluster stayed down

Area: operations. Kind: stop. Outcome: fixed.

A tester rolled a cluster out from 0.6, added a store and a node, ran `tidepool upgrade`, and then `down` and `up` in a loop. It showed in four runs of four, with stores that stalled for milliseconds, and once without.

**Cause.** A store that booted published its snapshot, which is up to 32 entries old, and then each state of the replay. "What was committed stays true" holds for epochs, but not for
the members' build: a node took that for the present, and ran 0.6's program. That release can't reach its peers in format 17, so it never heard better. A voter that is cut off could tell a new node the same.

One such node joined, because a store knew the format only from that state too, and the links that it had admitted until then lasted. Format 17 stores nothing new, so that node could misread nothing. But it
brought back 0.6's own bugs, among them its lossy recovery, and the next format would have made it worse.

**Fix.**

- A store publishes no state until it has applied the end of its recovered log, or a later leader's entry. That covers nodes, tools and the store's own map and format.
- A tool takes no empty state for an answer.
- A node takes its first state from a majority of the voters. After that it only ever took newer ones.
- A store requires the format of its directory's marker from its start. A link ends once its other end is too old, also one that was made before the upgrade.

The other facts of the state were looked at. The map, the format and the view have versions that only rise, and the verifier never changes. Secrets and the roles of sites are not in it.

**Tests.** `a_cold_start_shows_no_state_of_the_past` (raft), `a_new_node_does_not_go_by_a_voter_that_was_left_behind` (membership),
`a_link_ends_when_the_cluster_moves_to_a_format_that_the_other_end_does_not_know` (net) and `a_store_turns_the_last_release_away_before_it_has_heard_of_its_peers`.

**Cost.** After a full stop, `status` shows no members until the stores have a leader. A new node can still be one entry behind, if that was committed within the last heartbeat.
