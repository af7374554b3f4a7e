//! A node's death is proved by its watcher, and waited out only without that.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use tidepool_testbed::{Cluster, eventually, rows};

use crate::start;

fn watcher_of(cluster: &Cluster, node: &str) -> Option<Pid> {
    let node = cluster.process(node).find()?;
    let children = fs::read_to_string(format!("/proc/{node}/task/{node}/children")).ok()?;
    Pid::from_raw(children.trim().parse().ok()?)
}

fn leases_waited_out(cluster: &Cluster) -> usize {
    let logs = ["store0", "store1", "store2"].map(|store| cluster.process(store).log);
    logs.iter().map(|log| fs::read_to_string(log).unwrap().matches("lease ran out").count()).sum()
}

fn await_eviction(cluster: &Cluster, node: &str) {
    eventually("it is evicted", || {
        let status = cluster.tidepool(&["status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains(&format!("{node} was evicted"))
    });
}

fn has_ended(process: Pid) -> bool {
    let stat = fs::read_to_string(format!("/proc/{}/stat", process.as_raw_nonzero()));
    stat.ok().is_none_or(|stat| stat.contains(") Z "))
}

#[test]
fn a_killed_node_is_evicted_without_waiting_out_its_lease() {
    let cluster = start("--nodes 3");
    rows(
        &mut cluster.connect(0),
        "CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1)",
    );
    let watcher = watcher_of(&cluster, "node0").unwrap();
    // As systemd does when the node has ended.
    kill_process(watcher, Signal::TERM).unwrap();
    cluster.kill("node0");
    await_eviction(&cluster, "node0");
    assert_eq!(rows(&mut cluster.connect(1), "TABLE kept"), ["1"]);
    assert_eq!(leases_waited_out(&cluster), 0);
    eventually("the watcher ends too", || has_ended(watcher));
}

#[test]
fn a_paused_node_is_waited_out_and_its_next_incarnation_is_watched() {
    let cluster = start("--nodes 3");
    cluster.pause("node1");
    await_eviction(&cluster, "node1");
    assert_eq!(leases_waited_out(&cluster), 1);
    cluster.resume("node1");
    cluster.wait_until_ready("node1");

    let first = watcher_of(&cluster, "node1").unwrap();
    kill_process(first, Signal::KILL).unwrap();
    eventually("another watcher runs", || {
        watcher_of(&cluster, "node1").is_some_and(|it| it != first)
    });
    rows(&mut cluster.connect(1), "SELECT 1");
    cluster.kill("node1");
    await_eviction(&cluster, "node1");
    assert_eq!(leases_waited_out(&cluster), 1);
}

#[test]
fn a_late_watcher_does_not_evict_the_restarted_node() {
    let cluster = start("--nodes 2");
    let late = watcher_of(&cluster, "node1").unwrap();
    kill_process(late, Signal::STOP).unwrap();
    cluster.kill("node1");
    cluster.restart("node1");
    cluster.wait_until_ready("node1");
    let open = &mut cluster.connect(1);
    rows(open, "BEGIN; CREATE TABLE kept (id int)");
    kill_process(late, Signal::CONT).ok();
    eventually("the late watcher ends", || has_ended(late));
    rows(open, "INSERT INTO kept VALUES (1); COMMIT");
}
