# Commits that fitted only one by one ended with an unknown outcome

Area: stores. Kind: promise. Outcome: fixed.

`stores/commits_that_fit_only_one_by_one.py`, from the review of `69d893fa`. On nearly full disks they got no 53100. They waited for 10 s, and their nodes gave up their incarnations.

**Cause.** Each node compared its commit with the room in the stores' last replies, which was stale, and which all others counted on too. An entry can't be taken back once it is sent.

**Fix.** A commit that needs more than a 1,024th of the room first has two stores set that space aside (`node/src/wal/space.rs`). They keep it in their reserve files, so that no page and no other program takes it,
until the node says otherwise or has been silent for 5 s. If they refuse, the commit gets 53100 before it has claimed anything.

A fixed share of the room for each shard needs no message. But with 96 shards it would refuse 11 MB beside a free gigabyte.

Tests: `commits_that_fit_only_one_by_one_succeed_or_are_refused` in cluster `full_disks`, and the store's `space::every_entry_fits_that_had_its_space_set_aside`.

**Cost.** One round trip for such a commit: above 10 MB with 10 GB free. Each reply of a store with under 128 GB free has five bytes more.
