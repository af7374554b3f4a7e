//! What clients and operators see of a node that is slow or flaps.

use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{
    Background, Cluster, PASSWORD, Ports, RawClient, Relay, eventually, rows, succeed,
};

use crate::{TIDEPOOL, start};

fn status(cluster: &Cluster) -> Value {
    serde_json::from_str(&succeed(&mut cluster.tidepool(&["status", "--json"]))).unwrap()
}

#[test]
fn a_distant_coordinator_keeps_only_its_open_transactions_until_it_is_near_again() {
    let cluster = start("--nodes 3");
    let node = cluster.process("node0");
    let from_peers = Relay::to(&node.listen);
    cluster.terminate("node0");
    let mut command = Command::new(TIDEPOOL);
    command.args(&node.argv[1..]).args(["--advertise", &from_peers.address(), "--log", "error"]);
    let _running = Background::start(&mut command);
    cluster.wait_until_ready("node0");
    // Younger nodes call older ones.
    for other in ["node1", "node2"] {
        cluster.terminate(other);
        cluster.restart(other);
        cluster.wait_until_ready(other);
    }
    let (mut open, mut other) = (cluster.connect(0), cluster.connect(1));
    let mut idle = RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
    rows(&mut other, "CREATE TABLE t AS SELECT id, 0 AS n FROM generate_series(1, 20000) id");
    rows(&mut open, "BEGIN; UPDATE t SET n = 1 WHERE id % 1000 = 0");
    let has_pages = || !node.get("/metrics").unwrap().contains("\ntidepool_owned_pages 0\n");
    let before = status(&cluster);
    assert!(has_pages() && before["nodes"][0]["serves_timestamps"] == true);

    let front = Ports::reserve();
    let only_to_it = |config: String| {
        let to_it = &config[..config.find("    server node1").unwrap()];
        to_it.replace("fall 5", "fall 2")
    };
    let _haproxy = crate::operating::start_haproxy(&cluster, &front, only_to_it);
    let mut balanced = RawClient::log_in(front.first, "tidepool", PASSWORD).unwrap();
    balanced.query("BEGIN; INSERT INTO t VALUES (0, 0)").lines();

    from_peers.set_delay(Duration::from_millis(30));
    eventually("it has given its pages away", || !has_pages());
    assert!(!node.is_ready());
    assert_eq!(cluster.metric("tidepool_demoted"), 1.0);
    let during = status(&cluster);
    assert_eq!(during["nodes"][0]["state"], "demoted");
    assert_eq!(during["nodes"][1]["serves_timestamps"], true);
    assert!(during["problems"].to_string().contains("node0 is slow, and was demoted"), "{during}");
    assert_eq!(idle.query("UPDATE t SET n = 100 WHERE id = 1").lines()[0], "FATAL 57P03");
    let refusal = cluster.config(0).connect(NoTls).err().expect("no login");
    assert_eq!(refusal.code().unwrap().code(), "57P03");
    rows(&mut open, "UPDATE t SET n = n + 1 WHERE n = 1; COMMIT");
    assert_eq!(rows(&mut other, "SELECT sum(n) FROM t"), ["40"]);
    assert!(balanced.is_silent_for(Duration::from_secs(3)), "HAProxy has hung up");
    assert_eq!(balanced.query("COMMIT").lines(), ["COMMIT"]);

    from_peers.set_delay(Duration::ZERO);
    cluster.wait_until_ready("node0");
    assert_eq!(rows(&mut open, "SELECT sum(n) FROM t"), ["40"]);
    assert_eq!(status(&cluster)["era"], before["era"]);
}

#[test]
fn a_node_that_keeps_dying_waits_outside_where_that_costs_no_epoch() {
    let cluster = start("--nodes 3");
    let crash = || {
        cluster.kill("node2");
        cluster.restart("node2");
    };
    let await_probation = || {
        eventually("it is on probation", || cluster.metric("tidepool_demoted") == 1.0);
        let status = status(&cluster);
        assert!(status["problems"].to_string().contains("node2 is flapping"), "{status}");
        status["epoch"].clone()
    };
    crash();
    cluster.wait_until_ready("node2");
    crash();
    let epoch = await_probation();
    crash();
    assert_eq!(await_probation(), epoch);
    cluster.wait_until_ready("node2");
    assert_eq!(rows(&mut cluster.connect(2), "SELECT count(*) FROM tidepool_members"), ["3"]);
}
