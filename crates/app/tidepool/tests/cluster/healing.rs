//! Stores die for good, come and go under load, and no operator repairs anything.

use serde_json::{Value, json};
use tidepool_local::{Manifest, Role};
use tidepool_testbed::{Cluster, eventually, fail, succeed};

use crate::archives::operator_of;
use crate::stores::{another_store, edit_manifest, set_flag};
use crate::{Load, start, start_with_bank};

pub fn status(cluster: &Cluster) -> Value {
    serde_json::from_slice(&cluster.tidepool(&["status", "--json"]).output().unwrap().stdout)
        .unwrap()
}

fn column(status: &Value, name: &str) -> Vec<Value> {
    status["stores"].as_array().unwrap().iter().map(|store| store[name].clone()).collect()
}

/// Until the stores at those places in the status hold nothing, the others all hold about as much, and any may die.
#[track_caller]
fn await_rest(cluster: &Cluster, stores: usize, dead: &[usize]) -> Value {
    let mut last = Value::Null;
    eventually("the stores are whole and even", || {
        last = status(cluster);
        let is_even = |lane| {
            let counts = column(&last, lane).into_iter().map(|it| it.as_u64().unwrap()).enumerate();
            let (gone, alive): (Vec<_>, Vec<_>) =
                counts.partition(|(store, _)| dead.contains(store));
            let least = alive.iter().map(|it| it.1).min().unwrap();
            gone.len() + alive.len() == stores
                && gone.iter().all(|it| it.1 == 0)
                && alive.iter().all(|it| it.1 <= least + 1)
        };
        is_even("log_slices")
            && is_even("page_slices")
            && last["healing"].is_null()
            && last["spare_stores"] == 1
    });
    last
}

/// Every process that runs loses power, and comes back with what `edit` makes of its command line.
fn cut_power(cluster: &Cluster, edit: impl FnOnce(&mut Manifest)) {
    let processes = cluster.manifest().processes.into_iter();
    let running = Vec::from_iter(processes.filter(|it| it.find().is_some()).map(|it| it.name));
    cluster.kill_all();
    edit_manifest(cluster, edit);
    running.iter().for_each(|name| cluster.restart(name));
    running.iter().for_each(|name| cluster.wait_until_ready(name));
}

/// It names only `seed`, and not itself. Every other one listens on a wildcard.
fn add_store(cluster: &Cluster, number: u16, seed: &str) {
    let (first, seed) = (cluster.process("store0"), cluster.process(seed).listen);
    edit_manifest(cluster, |manifest| {
        let mut store = another_store(&first, number, &seed);
        if number.is_multiple_of(2) {
            let wildcard = store.listen.replace("127.0.0.1", "0.0.0.0");
            set_flag(&mut store, "--listen", &wildcard);
        }
        manifest.processes.push(store);
        manifest.shape.stores = number + 1;
    });
    cluster.restart(&format!("store{number}"));
    cluster.wait_until_ready(&format!("store{number}"));
}

fn remove_store(cluster: &Cluster, name: &str) -> std::process::Command {
    cluster.tidepool(&["remove-store", &cluster.process(name).listen])
}

#[test]
fn the_first_three_of_six_stores_die_one_after_another() {
    let cluster = start_with_bank("--stores 6 --nodes 2 --cache-mib 1", 30_000);
    let mut load = Load::start(&cluster, "--clients 8 --seconds 45 --rate 300");
    load.wait_for_progress();
    cluster.pause("store0");
    await_rest(&cluster, 6, &[0]);
    cluster.kill("store1");
    await_rest(&cluster, 6, &[0, 1]);
    cluster.kill("store2");
    load.finish();

    cluster.kill("store0");
    // The status says the first only until the store's share has been rebuilt, which a slow audit may outlast.
    eventually("the third is written off, or has no part left", || {
        let status = status(&cluster);
        let third = &status["stores"][2];
        let has_no_part = third["log_slices"] == 0 && third["page_slices"] == 0;
        status.to_string().contains("hold all that store 2")
            || has_no_part && third["votes"] == false && status["healing"].is_null()
    });
    cut_power(&cluster, |_| {});
    let load = Load::start(&cluster, "--clients 4 --seconds 5 --rate 300");
    cluster.wipe("store1");
    cluster.up();
    assert_eq!(
        column(&await_rest(&cluster, 6, &[]), "votes").iter().filter(|it| **it == true).count(),
        5
    );
    load.finish();
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn a_zone_is_lost_another_store_restarts_and_the_zone_comes_back() {
    let cluster = start_with_bank("--stores 6 --nodes 2 --cache-mib 1", 30_000);
    // Each slice then has two copies in one zone, until they are parted.
    cut_power(&cluster, |manifest| {
        let stores = manifest.processes.iter_mut().filter(|process| process.role == Role::Store);
        for (store, zone) in stores.zip(["a", "a", "b", "b", "c", "c"]) {
            store.argv.extend(["--zone", zone].map(String::from));
        }
    });
    let mut load = Load::start(&cluster, "--clients 8 --seconds 35 --rate 300");
    let can_lose_any_zone = || {
        let status = status(&cluster);
        status["spare_zones"] == json!(["a", "b", "c"]) && status["healing"].is_null()
    };
    eventually("no two copies share a zone", can_lose_any_zone);
    ["store0", "store1"].into_iter().for_each(|store| cluster.kill(store));
    load.wait_for_progress();
    assert!(!await_rest(&cluster, 6, &[0, 1])["spare_zones"].to_string().contains(['b', 'c']));
    cluster.kill("store2");
    cluster.restart("store2");
    cluster.wait_until_ready("store2");
    ["store0", "store1"].into_iter().for_each(|store| cluster.restart(store));
    eventually("the zone has its copies again", can_lose_any_zone);
    load.finish();
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn every_store_is_replaced_and_nothing_else_restarts() {
    let cluster = start_with_bank("--nodes 2 --cache-mib 1", 30_000);
    let mut load = Load::start(&cluster, "--clients 8 --seconds 25 --rate 300");
    load.wait_for_progress();
    assert!(fail(&mut remove_store(&cluster, "store0")).contains("three copies need three stores"));
    assert!(
        fail(&mut cluster.tidepool(&["remove-store", "127.0.0.1:1"]))
            .contains("no store of the cluster is at")
    );
    add_store(&cluster, 3, "store1");
    await_rest(&cluster, 4, &[]);
    for (old, new) in [("store0", None), ("store1", Some(4)), ("store2", Some(5))] {
        if old == "store2" {
            cluster.kill(old);
        }
        new.inspect(|number| add_store(&cluster, *number, "store3"));
        assert!(succeed(&mut remove_store(&cluster, old)).contains("may be stopped"));
        if old != "store2" {
            cluster.kill(old);
        }
    }
    assert_eq!(column(&await_rest(&cluster, 3, &[]), "name"), ["store 3", "store 4", "store 5"]);
    load.finish();

    let seed = cluster.process("store5").listen;
    cut_power(&cluster, |manifest| {
        let nodes = manifest.processes.iter_mut().filter(|process| process.role == Role::Node);
        nodes.for_each(|node| set_flag(node, "--stores", &seed));
    });
    Load::start(&cluster, "--clients 4 --seconds 1").finish();
    cluster.down();
    cluster.up();
    succeed(&mut cluster.tidepool(&["check"]));
}

/// Of so many, twelve at random often include no voter.
#[test]
fn tools_find_the_nodes_among_many_stores() {
    let cluster = start("--stores 33 --nodes 1 --threads 1 --cache-mib 16");
    let (known, runtime) = (operator_of(&cluster), tokio::runtime::Runtime::new().unwrap());
    for _ in 0..60 {
        // A new one has no map yet.
        for operator in [&known, &operator_of(&cluster)] {
            assert_eq!(runtime.block_on(operator.node_statuses()).unwrap().1.len(), 1);
        }
    }
}

/// Past twelve, the stores talk less among themselves, and a node's threads share their links for pages.
#[test]
fn a_cluster_grows_past_twelve_stores_and_loses_a_voter_and_its_power() {
    let cluster = start_with_bank("--stores 12 --nodes 2 --threads 2 --cache-mib 2", 30_000);
    let pay = || {
        let mut load = Load::start(&cluster, "--clients 8 --seconds 3 --rate 200");
        load.wait_for_progress();
        load
    };
    let load = pay();
    (12..14).for_each(|number| add_store(&cluster, number, "store5"));
    load.finish();
    await_rest(&cluster, 14, &[]);
    let load = pay();
    cluster.kill("store0");
    load.finish();
    await_rest(&cluster, 14, &[0]);
    cut_power(&cluster, |_| {});
    pay().finish();
}
