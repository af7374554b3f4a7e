//! Short stories of a few nodes, each showing one rule of the protocols. They are meant to be read
//! beside the READMEs of `cache` and `node`. The simulator searches for the stories not told here.

mod big_pages;
mod busy_shards;
mod busy_tails;
mod chains;
mod cluster;
mod cold_routes;
mod delegates;
mod drawn_keys;
mod dropped_trees;
mod early_draws;
mod early_timestamps;
mod evictions_in_a_row;
mod fresh_rows;
mod full_stores;
mod guesses;
mod handed_rows;
mod handover;
mod hoards;
mod hollow;
mod intents;
mod lazy_replay;
mod leafwise;
mod leases;
mod local_locks;
mod lulls;
mod old_snapshots;
mod one_lease;
mod queues;
mod retirement;
mod slow_logs;
mod split;
mod survivors;
mod table_locks;
mod unreadable_pages;
mod waivers;
