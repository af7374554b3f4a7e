//! Everything dies at once, under load. The workload's audit then proves that every acknowledged
//! transfer is stored, and nothing else but transfers whose outcome was unknown.

use tidepool_testbed::succeed;

use crate::{Load, start_with_bank};

fn kill_everything_twice(shape: &str, load: &str) {
    let cluster = start_with_bank(shape, 30_000);
    for _ in 0..2 {
        let mut load = Load::start(&cluster, &format!("--clients 24 --seconds 4 {load}"));
        load.wait_for_progress();
        load.wait_for_progress();
        cluster.kill_all();
        cluster.up();
        let summary = load.finish();
        assert!(summary["unknown"] != 0 || summary["retries"] != 0, "no one noticed: {summary}");
    }
}

#[test]
fn killing_every_process_loses_no_transfer() {
    kill_everything_twice("--nodes 3", "--style pipelined");
}

#[test]
fn killing_every_process_loses_no_transfer_when_pages_travel() {
    kill_everything_twice("--nodes 3 --placement pages --cache-mib 1", "--style interactive");
}

#[test]
fn killing_every_process_doubles_no_transfer_that_has_a_key() {
    kill_everything_twice("--nodes 2 --placement operations", "--scenario day --style function");
}

#[test]
fn stopping_under_load_loses_no_transfer() {
    let cluster = start_with_bank("--nodes 2", 10_000);
    let mut load = Load::start(&cluster, "--clients 16 --seconds 3");
    load.wait_for_progress();
    cluster.down();
    succeed(&mut cluster.tidepool(&["up", "--nodes", "3"]));
    load.finish();
    Load::start(&cluster, "--clients 6 --seconds 1").finish();
}
