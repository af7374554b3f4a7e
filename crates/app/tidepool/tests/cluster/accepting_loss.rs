//! `accept-loss` takes one step for a missing store, and another for bad disks.

use tidepool_base::Epoch;
use tidepool_testbed::{Cluster, eventually, rows, succeed};

use crate::archives::{followed, operator_of, stop};
use crate::backups::files;
use crate::start;

#[test]
fn a_missing_store_and_two_empty_disks_are_given_up_apart() {
    let cluster = start("--stores 6 --nodes 1 --threads 1");
    let await_advice = |text: &str| {
        eventually(text, || {
            let status = cluster.tidepool(&["status"]).output().unwrap().stdout;
            String::from_utf8(status).unwrap().contains(text)
        })
    };
    rows(&mut cluster.connect(0), "CREATE TABLE t AS SELECT 1 AS n");
    // A restart gives store 5 every write of its slices.
    cluster.kill("node0");
    let stores = Vec::from_iter((0..6).map(|number| format!("store{number}")));
    // A killed process can linger on a busy disk, and the others would move its copies meanwhile.
    stores[..5].iter().for_each(|store| cluster.pause(store));
    cluster.kill("store5");
    cluster.restart("store5");
    eventually("store5 listens", || cluster.process("store5").get("/metrics").is_ok());
    stores[..5].iter().for_each(|store| cluster.resume(store));
    cluster.wait_until_ready("store5");
    stores.iter().for_each(|store| cluster.pause(store));
    cluster.kill_all();
    stores[3..5].iter().for_each(|store| cluster.wipe(store));
    stores[1..].iter().for_each(|store| cluster.restart(store));

    await_advice("`tidepool accept-loss --commits-may-be-lost`");
    eventually("the others answer", || {
        let arguments = ["accept-loss", "--commits-may-be-lost", "--without", "0"];
        cluster.tidepool(&arguments).output().unwrap().status.success()
    });
    cluster.wait_until_ready("store1");
    await_advice("acknowledged commits may be missing");
    succeed(&mut cluster.tidepool(&["accept-loss", "--commits-may-be-lost"]));
    cluster.restart("node0");
    cluster.wait_until_ready("node0");
    assert_eq!(rows(&mut cluster.connect(0), "SELECT n FROM t"), ["1"]);
}

/// Both fall silent at once. A killed process can linger on a busy disk, and if the second served meanwhile, the first's
/// copies would be made anew, and giving them up would lose nothing.
fn give_up_two_stores(cluster: &Cluster) {
    let stores = ["store4", "store5"];
    stores.into_iter().for_each(|store| cluster.pause(store));
    stores.into_iter().for_each(|store| cluster.kill(store));
    succeed(&mut cluster.tidepool(&["accept-loss", "--commits-may-be-lost", "--without", "4,5"]));
    cluster.up();
}

#[test]
fn a_series_ends_when_stores_that_do_not_vote_may_have_taken_commits_along() {
    let cluster = start("--stores 6 --nodes 1 --threads 1");
    let archive = cluster.scratch().join("archive");
    stop(followed(&cluster, &archive));
    give_up_two_stores(&cluster);
    stop(followed(&cluster, &archive));
    assert_eq!(files(&archive).len(), 2);
}

/// As thousands of restarts would.
fn spend_epochs(cluster: &Cluster) {
    let (operator, runtime) = (operator_of(cluster), tokio::runtime::Runtime::new().unwrap());
    let spent = Epoch(runtime.block_on(operator.view()).unwrap().epoch.0 + 5000);
    runtime.block_on(operator.skip_epochs(spent)).unwrap();
    let snapshot = || runtime.block_on(operator.snapshot());
    eventually("the nodes are there", || snapshot().is_ok_and(|it| it.epoch() > spent));
}

#[test]
fn many_epochs_are_no_loss_before_one_or_after() {
    let cluster = start("--stores 6 --nodes 1 --threads 1");
    let archive = cluster.scratch().join("archive");
    let series_after_many_epochs = || {
        stop(followed(&cluster, &archive));
        spend_epochs(&cluster);
        stop(followed(&cluster, &archive));
        files(&archive).len()
    };
    assert_eq!(series_after_many_epochs(), 1);
    give_up_two_stores(&cluster);
    assert_eq!(series_after_many_epochs(), 2);
}
