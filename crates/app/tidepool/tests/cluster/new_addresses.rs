//! A cluster starts again after its stores have moved, whatever their ids and whoever has the old list.

use std::process::Command;

use tidepool_local::Process;
use tidepool_server::{ClusterOptions, cluster_status};
use tidepool_testbed::{Cluster, eventually, rows, succeed};

use crate::start;
use crate::stores::{edit_manifest, set_flag};

fn with_a_table(arguments: &str) -> Cluster {
    let cluster = start(arguments);
    cluster.connect(0).batch_execute("CREATE TABLE t AS SELECT 7 AS n").unwrap();
    cluster
}

fn address(cluster: &Cluster, offset: u16) -> String {
    format!("127.0.0.1:{}", cluster.port(offset))
}

fn restart_with(cluster: &Cluster, name: &str, edit: impl FnOnce(&mut Process)) {
    edit_manifest(cluster, |manifest| {
        edit(manifest.processes.iter_mut().find(|it| it.name == name).unwrap())
    });
    cluster.restart(name);
}

fn restart_at(cluster: &Cluster, name: &str, address: &str, list: &[String]) {
    restart_with(cluster, name, |store| {
        set_flag(store, "--listen", address);
        set_flag(store, "--stores", &list.join(","));
        store.listen = address.to_owned();
    });
}

/// While the cluster serves. Only that store gets the new list.
fn move_store(cluster: &Cluster, store: usize, offset: u16) {
    let name = format!("store{store}");
    let mut list = [0, 1, 2].map(|it| cluster.process(&format!("store{it}")).listen);
    list[store] = address(cluster, offset);
    cluster.terminate(&name);
    restart_at(cluster, &name, &list[store], &list);
    let options = ClusterOptions::new(list.to_vec(), cluster.dir().join("secret"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("all are ready, and know where it is", || {
        let Ok(status) = runtime.block_on(cluster_status(&options)) else { return false };
        let stores = status.stores.values().flat_map(|it| &it.status);
        let ready = stores.filter(|it| it.obstacle().is_none());
        ready.filter(|it| it.map.stores[store].address == list[store]).count() == list.len()
    });
}

fn expect_the_table(cluster: &Cluster) {
    cluster.wait_until_ready("node0");
    assert_eq!(rows(&mut cluster.connect(0), "SELECT n FROM t"), ["7"]);
}

#[test]
fn stores_whose_ids_have_gaps_start_at_new_addresses_in_any_order() {
    let cluster = with_a_table("--nodes 1 --threads 1 --stores 5");
    for name in ["store0", "store1"] {
        succeed(&mut cluster.tidepool(&["remove-store", &cluster.process(name).listen]));
    }
    let stores = ["store2", "store3", "store4"];
    for (first, order) in [(50, [0, 1, 2]), (60, [2, 0, 1])] {
        cluster.kill_all();
        let list = order.map(|it| address(&cluster, first + it));
        for (offset, name) in (first..).zip(stores) {
            restart_at(&cluster, name, &address(&cluster, offset), &list);
        }
        restart_with(&cluster, "node0", |node| set_flag(node, "--stores", &list.join(",")));
        expect_the_table(&cluster);
        stores.iter().for_each(|name| cluster.wait_until_ready(name));
    }
}

#[test]
fn a_node_takes_a_cluster_of_whose_listed_stores_two_have_moved_and_moved_again() {
    let cluster = with_a_table("--nodes 1 --threads 1");
    for (store, offset) in [(0, 50), (1, 51), (0, 60), (1, 61)] {
        move_store(&cluster, store, offset);
    }
    // No store lists the first addresses any more.
    cluster.terminate("store2");
    let list = [0, 1, 2].map(|it| cluster.process(&format!("store{it}")).listen);
    restart_at(&cluster, "store2", &list[2], &list);
    cluster.kill("node0");
    restart_with(&cluster, "node0", |node| {
        let flag = node.argv.iter().position(|it| it == "--cluster").unwrap();
        node.argv.drain(flag..flag + 2);
    });
    expect_the_table(&cluster);
}

#[test]
fn a_store_that_has_moved_is_found_after_a_power_cut_that_cost_its_disk() {
    let cluster = with_a_table("--nodes 1 --threads 1");
    move_store(&cluster, 0, 50);
    cluster.kill_all();
    cluster.wipe("store0");
    ["store1", "store2", "node0", "store0"].iter().for_each(|name| cluster.restart(name));
    expect_the_table(&cluster);
    cluster.wait_until_ready("store0");
}

#[test]
fn a_copy_of_stores_whose_ids_have_gaps_runs_beside_its_original() {
    let [original, copy] = [(); 2].map(|()| start("--nodes 1 --threads 1 --stores 5"));
    for name in ["store0", "store1"] {
        succeed(&mut original.tidepool(&["remove-store", &original.process(name).listen]));
    }
    let stores = ["store2", "store3", "store4"];
    copy.kill_all();
    original.kill_all();
    for store in stores {
        std::fs::remove_dir_all(copy.dir().join(store)).unwrap();
        succeed(Command::new("cp").arg("-a").arg(original.dir().join(store)).arg(copy.dir()));
    }
    std::fs::copy(original.dir().join("secret"), copy.dir().join("secret")).unwrap();
    for cluster in [&original, &copy] {
        let list = stores.map(|name| cluster.process(name).listen).join(",");
        for name in stores {
            restart_with(cluster, name, |store| set_flag(store, "--stores", &list));
        }
        stores.iter().for_each(|name| cluster.wait_until_ready(name));
    }
}

/// An empty store would follow that address, and on a copy it is the original's.
#[test]
fn a_store_with_a_list_out_of_order_passes_on_no_address_from_its_disk() {
    let cluster = with_a_table("--nodes 1 --threads 1");
    let old = [0, 1, 2].map(|it| cluster.process(&format!("store{it}")).listen);
    let list = [50, 52, 51].map(|it| address(&cluster, it));
    cluster.kill_all();
    restart_at(&cluster, "store0", &list[0], &list);
    restart_at(&cluster, "store1", &list[2], &list);
    let options = ClusterOptions::new(list.to_vec(), cluster.dir().join("secret"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("the first has found the second, and looks for the third in its list", || {
        let Ok(status) = runtime.block_on(cluster_status(&options)) else { return false };
        let mut stores = status.stores.values().flat_map(|it| &it.status);
        stores.find(|it| it.address == list[0]).is_some_and(|first| {
            let called = |store: usize| {
                let in_map = &first.map.stores.get(store)?.address;
                Some(first.detours.get(in_map).unwrap_or(in_map))
            };
            called(1) == Some(&list[2]) && called(2).is_some_and(|it| *it != old[2])
        })
    });
}
