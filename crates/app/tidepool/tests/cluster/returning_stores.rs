//! One store is away, and a second dies before it is back. No operator steps in.

use tidepool_testbed::{Cluster, eventually, succeed};

use crate::healing::status;
use crate::{Load, start_with_bank};

fn with_a_bank(stores: u16) -> Cluster {
    start_with_bank(&format!("--stores {stores} --nodes 2 --threads 1"), 2000)
}

fn await_write_off(cluster: &Cluster) {
    eventually("the others may restart", || {
        status(cluster).to_string().contains("either can restart")
    });
}

fn pay(cluster: &Cluster, seconds: u32) -> Load {
    let mut load = Load::start(cluster, &format!("--clients 4 --rate 100 --seconds {seconds}"));
    load.wait_for_progress();
    load
}

#[test]
fn a_store_that_was_stopped_returns_beside_a_dead_one_with_or_without_its_disk() {
    for (stores, loses_its_disk) in [(4, false), (4, true), (6, false)] {
        let cluster = with_a_bank(stores);
        let load = pay(&cluster, 5);
        cluster.terminate("store2");
        await_write_off(&cluster);
        cluster.kill("store1");
        if loses_its_disk {
            cluster.wipe("store2");
        }
        cluster.restart("store2");
        cluster.wait_until_ready("store2");
        load.finish();

        cluster.restart("store1");
        cluster.wait_until_ready("store1");
        pay(&cluster, 1).finish();
        succeed(&mut cluster.tidepool(&["check"]));
    }
}

#[test]
fn so_does_one_that_was_paused() {
    let cluster = with_a_bank(4);
    let load = pay(&cluster, 10);
    cluster.pause("store2");
    await_write_off(&cluster);
    cluster.kill("store1");
    cluster.resume("store2");
    load.finish();
    pay(&cluster, 1).finish();
}
