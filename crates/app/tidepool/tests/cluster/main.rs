//! Tests of the real binary, as clusters of processes. They share one test program, to save
//! linking.

mod accepting_loss;
mod applications;
mod archive_keys;
mod archive_losses;
mod archives;
mod audit;
mod audit_trail;
mod backups;
mod benchmarks;
mod big_transactions;
mod bulk_steps;
mod chains;
mod changed_parents;
mod checks;
mod clients;
mod clock_order;
mod closed_sides;
mod commands;
mod confinement;
mod constraints;
mod control;
mod copies;
mod crashes;
mod databases;
mod ddl_beside_queues;
mod ddl_in_mid_write;
mod declared_increments;
mod delegated_shapes;
mod differential;
mod directory;
mod doomed_waiters;
mod drains;
mod dumps;
mod encryption;
mod failovers;
mod feed;
mod followers;
mod frozen_machines;
mod full_disks;
mod gaps;
mod generated_transactions;
mod greedy_clients;
mod greedy_reads;
mod growth;
mod handed_rows;
mod healing;
mod heirs;
mod hidden_values;
mod history;
mod import_chores;
mod import_differences;
mod import_proofs;
mod importing;
mod interleavings;
mod isolation;
mod kept_locks;
mod large_statements;
mod last_release;
mod late_leases;
mod lazy_turns;
mod leftovers;
mod links;
mod lists_of_stores;
mod live_trees;
mod lock_ends;
mod locks_in_turn;
mod login_rules;
mod logins;
mod lost_commits;
mod meanings;
mod migration_pairs;
mod migrations;
mod missing_stores;
mod monitoring;
mod moved_rows;
mod moved_stores;
mod moving;
mod needless_refusals;
mod neighbours;
mod new_addresses;
mod newer_sql;
mod notifications;
mod online_ddl;
mod open_transactions;
mod operating;
mod orderly_stops;
mod other_clusters;
mod outcomes;
mod parallel_reads;
mod parallel_writes;
mod partitioning_live;
mod passwords;
mod payday;
mod plans;
mod privileges;
mod queues;
mod ranked_draws;
mod read_only;
mod refusals;
mod repeated_increments;
mod replaced_rows;
mod reruns;
mod returning_stores;
mod rights;
mod rotation;
mod round_trip;
mod schema;
mod second_guesses;
mod sequences;
mod short_queries;
mod shortages;
mod shortcuts;
mod slow_loads;
mod slow_nodes;
mod snapshots;
mod spool;
mod spring;
mod stalled_rows;
mod standby;
mod standby_sessions;
mod standby_turns;
mod starved_lockers;
mod steady_columns;
mod stores;
mod strangers;
mod stuck_logs;
mod stuck_pages;
mod switches;
mod switchovers;
mod takeovers;
mod threads;
mod thresholds;
mod two_phase;
mod two_writers;
mod undoing;
mod unfinished_work;
mod upgrades;
mod views;
mod watchers;
mod way_back;
mod ways_out;
mod which_cluster;
mod whole_definitions;
mod wide_rows;
mod workers_as_leaders;

use serde_json::Value;
use tidepool_testbed::{Background, Cluster, succeed};

/// Naming an older binary shows that a test fails without its fix.
const TIDEPOOL: &str = match option_env!("TIDEPOOL_UNDER_TEST") {
    Some(path) => path,
    None => env!("CARGO_BIN_EXE_tidepool"),
};

/// `arguments` are for `tidepool up`.
fn start(arguments: &str) -> Cluster {
    Cluster::start(TIDEPOOL, &words(arguments))
}

fn start_with_bank(arguments: &str, accounts: u32) -> Cluster {
    let cluster = start(arguments);
    succeed(&mut cluster.tidepool(&words(&format!("workload load --accounts {accounts}"))));
    cluster
}

fn words(text: &str) -> Vec<&str> {
    text.split_whitespace().collect()
}

/// `tidepool workload run`, while the test does things to the cluster.
struct Load(Background);

impl Load {
    fn start(cluster: &Cluster, arguments: &str) -> Load {
        Load(Background::start(cluster.tidepool(&["workload", "run"]).args(words(arguments))))
    }

    /// Returns after the next second in which transfers were committed.
    fn wait_for_progress(&mut self) {
        loop {
            let line = self.0.error_line();
            eprintln!("{line}");
            if words(&line).get(1).and_then(|count| count.parse::<u64>().ok()) > Some(0) {
                return;
            }
        }
    }

    /// The summary. No request may have failed, and the audit must have passed.
    fn finish(self) -> Value {
        let summary: Value = serde_json::from_str(&self.0.finish()).expect("a summary");
        assert_eq!(summary["audit"], "ok");
        summary
    }
}
