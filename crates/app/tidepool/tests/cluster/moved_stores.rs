//! A cluster keeps its place of backups when its stores move, and a copy does not get it.

use std::io::Write;
use std::net::TcpListener;
use std::process::Command;

use tidepool_testbed::{Background, Cluster, eventually, fail, succeed};

use crate::archives::{clone_of, operator_of};
use crate::start;

const STORES: [&str; 3] = ["store0", "store1", "store2"];

fn backup(cluster: &Cluster, owner: &Cluster) -> Command {
    let mut command = cluster.tidepool(&["backup", "--to"]);
    command.arg(owner.scratch().join("archive"));
    command
}

fn expect_only_the_original_gets_its_place(original: &Cluster, clone: &Cluster) {
    let refusal = fail(&mut backup(clone, original));
    assert!(refusal.contains("runs on copies"), "{refusal}");
    for cluster in [original, clone, clone] {
        succeed(&mut backup(cluster, cluster));
    }
}

pub fn move_to_other_disks(cluster: &Cluster) {
    cluster.down();
    for store in STORES {
        let (old, new) = (cluster.dir().join(store), cluster.dir().join("new"));
        succeed(Command::new("cp").arg("-a").arg(&old).arg(&new));
        std::fs::remove_dir_all(&old).unwrap();
        std::fs::rename(new, old).unwrap();
    }
    cluster.up();
}

#[test]
fn stores_that_move_to_other_disks_in_a_full_stop_keep_their_place() {
    let cluster = start("--nodes 1");
    succeed(&mut backup(&cluster, &cluster));
    move_to_other_disks(&cluster);
    succeed(&mut backup(&cluster, &cluster));
}

#[test]
fn stores_that_are_replaced_in_turn_keep_their_place_from_a_clone() {
    let original = start("--nodes 1");
    succeed(&mut backup(&original, &original));
    for store in STORES {
        original.kill(store);
        std::fs::remove_dir_all(original.dir().join(store)).unwrap();
        original.up();
        eventually("the store has caught up", || {
            let status = original.tidepool(&["status"]).output().unwrap().stdout;
            String::from_utf8_lossy(&status).to_lowercase().contains("can still lose 1 store")
        });
    }
    let clone = clone_of(&original);
    original.down();
    fail(&mut backup(&clone, &original));
    original.up();
    expect_only_the_original_gets_its_place(&original, &clone);
}

#[test]
fn a_clone_on_copied_volumes_is_refused_while_the_original_answers() {
    let original = start("--nodes 1");
    succeed(&mut backup(&original, &original));
    let clone = clone_of(&original);
    clone.down();
    for store in STORES {
        // As on a copied volume, it has the same inode and time of creation.
        let [from, to] = [&original, &clone].map(|it| it.dir().join(store).join("lineage"));
        std::fs::remove_file(&to).unwrap();
        std::fs::hard_link(from, to).unwrap();
    }
    clone.up();
    expect_only_the_original_gets_its_place(&original, &clone);
}

#[test]
fn a_store_that_missed_the_first_backup_does_not_cost_the_cluster_its_place() {
    let cluster = start("--nodes 1");
    succeed(&mut backup(&cluster, &cluster));
    std::fs::remove_dir_all(cluster.scratch().join("archive")).unwrap();
    let lineage = |store| cluster.dir().join(store).join("lineage");
    // As in an upgrade, in which only the first has run on this release so far.
    cluster.terminate("store0");
    eventually("it is written off", || {
        let status = cluster.tidepool(&["status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains("either can restart")
    });
    STORES[1..].iter().for_each(|store| cluster.terminate(store));
    let _others = ["store1", "store2"].map(|store| {
        std::fs::remove_file(lineage(store)).unwrap();
        let argv = cluster.process(store).argv;
        Background::start(cluster.command(&argv[0]).args(&argv[1..]))
    });
    ["store1", "store2", "node0"].iter().for_each(|name| cluster.wait_until_ready(name));
    succeed(&mut backup(&cluster, &cluster));
    let before = ["store1", "store2"].map(|store| (store, std::fs::read(lineage(store)).unwrap()));
    cluster.up();
    eventually("the others have met it", || {
        before.iter().all(|(store, old)| std::fs::read(lineage(store)).unwrap() != *old)
    });
    succeed(&mut backup(&cluster, &cluster));
}

/// So the original's stores answer while an upgrade is rehearsed on a copy.
#[test]
fn a_store_of_another_release_may_be_a_twin() {
    let operator = operator_of(&start("--nodes 1"));
    for opening in [b"tidepool\x0a\x0b", b"tidepool\xfe\xff"] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            let (mut call, _) = listener.accept().unwrap();
            call.write_all(opening).unwrap();
            std::io::copy(&mut call, &mut std::io::sink())
        });
        let counting = operator.count_twins(vec![address], &[]);
        assert_eq!(tokio::runtime::Runtime::new().unwrap().block_on(counting), 1);
    }
}
