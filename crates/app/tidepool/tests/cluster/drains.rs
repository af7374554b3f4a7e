//! `tidepool drain` never takes the last node. What a draining or troubled node does for pools and balancers.

use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Cluster, eventually, rows};

use crate::{TIDEPOOL, start};

#[test]
fn two_at_once_leave_a_node() {
    let cluster = start("--nodes 2");
    // While a node waits for these, the stores don't know yet that it is leaving.
    let mut clients = [0, 1].map(|node| cluster.connect(node));
    clients.iter_mut().for_each(|client| client.batch_execute("BEGIN; SELECT").unwrap());
    let drains = ["node0", "node1"].map(|name| cluster.tidepool(&["drain", name]).spawn().unwrap());
    let have_left = drains.map(|mut drain| drain.wait().unwrap().success());
    let staying = have_left.iter().position(|has_left| !has_left).expect("both have left");
    cluster.wait_until_ready(&format!("node{staying}"));
}

fn start_leaving(cluster: &Cluster, name: &str) {
    let node = Pid::from_raw(cluster.process(name).find().unwrap() as i32).unwrap();
    kill_process(node, Signal::TERM).unwrap();
}

#[test]
fn a_node_serves_on_until_its_deadline_or_until_no_other_stays() {
    let cluster =
        Cluster::start_in(&[("TIDEPOOL_RETIRE_SECONDS", "9999")], TIDEPOOL, &["--nodes", "2"]);
    let client = &mut cluster.connect(0);
    start_leaving(&cluster, "node0");
    eventually("it takes no login", || cluster.config(0).connect(NoTls).is_err());
    rows(client, "CREATE TABLE payments (id int); INSERT INTO payments VALUES (1)");
    cluster.terminate("node1");
    eventually("it has ended too", || cluster.process("node0").find().is_none());
}

#[test]
fn a_balancer_has_time_to_notice_a_drain_before_logins_fail() {
    let cluster = start("--nodes 2");
    let began = Instant::now();
    start_leaving(&cluster, "node0");
    eventually("it takes no login", || cluster.config(0).connect(NoTls).is_err());
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[test]
fn a_patient_balancer_hears_only_of_trouble_that_lasts() {
    let cluster = start("--nodes 1");
    let (node, check) = (cluster.process("node0"), "/ready?draining=404&patient");
    assert!(node.get(check).is_ok());
    ["store0", "store1", "store2"].iter().for_each(|it| cluster.pause(it));
    // The first answer that tells of trouble still has the good status.
    eventually("it lacks a lease", || node.get(check).unwrap() != "ready\n");
    assert!(!node.is_ready());
    eventually("the balancer is told", || node.get(check).is_err());
}
