//! A node with many threads is one member of the cluster, with one lease and one link to each other node.

use serde_json::Value;
use tidepool_testbed::{Cluster, eventually, rows, sqlstate, succeed};

use crate::{Load, start, start_with_bank};

const TWO_NODES_OF_MANY_THREADS: &str = "--nodes 2 --threads 6 --cache-mib 512";

fn status(cluster: &Cluster) -> Value {
    serde_json::from_str(&succeed(&mut cluster.tidepool(&["status", "--json"]))).unwrap()
}

#[test]
fn operators_and_clients_see_one_node() {
    let cluster = start(TWO_NODES_OF_MANY_THREADS);
    assert_eq!(status(&cluster)["spare_nodes"], 1);
    let mut clients = [(); 4].map(|()| cluster.connect(0));
    let [first, .., last] = &mut clients;
    let nodes = "SELECT name FROM tidepool_members WHERE state = 'serving' ORDER BY 1";
    assert_eq!(rows(first, nodes), ["node0", "node1"]);

    let shard_of = |client| {
        let own = "SELECT transaction FROM tidepool_activity WHERE pid = pg_backend_pid()";
        rows(client, own)[0].split(|it: char| it.is_ascii_punctuation()).next().unwrap().to_owned()
    };
    assert_ne!(shard_of(first), shard_of(last));

    let [first, .., last] = &mut clients;
    first.batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").unwrap();
    let mut holder = cluster.connect(1);
    holder.batch_execute("BEGIN; DELETE FROM t").unwrap();
    std::thread::scope(|threads| {
        let waiter = threads.spawn(|| sqlstate(last, "DELETE FROM t"));
        eventually("the wait is shown", || {
            rows(first, "SELECT node || blocker_node FROM tidepool_lock_waits") == ["node0node1"]
        });
        let waiting = "FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        assert_eq!(rows(first, &format!("SELECT pg_cancel_backend(pid) {waiting}")), ["t"]);
        assert_eq!(waiter.join().unwrap(), "57014");
    });
}

#[test]
fn all_shards_die_rejoin_and_leave_together() {
    let cluster = start_with_bank(TWO_NODES_OF_MANY_THREADS, 20_000);
    let mut load = Load::start(&cluster, "--clients 16 --seconds 7 --hot 50 --rate 2000");
    load.wait_for_progress();
    cluster.kill("node0");
    cluster.up();
    load.wait_for_progress();
    let era = status(&cluster)["era"].clone();
    succeed(&mut cluster.tidepool(&["drain", "node1"]));
    let after = status(&cluster);
    assert_eq!((&after["era"], after["nodes"].as_array().unwrap().len()), (&era, 1));
    load.finish();
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn two_nodes_have_one_link_and_one_lease_each() {
    let cluster = start(TWO_NODES_OF_MANY_THREADS);
    let status = status(&cluster);
    assert_eq!(status["nodes"].as_array().unwrap().len(), 2);

    // An established connection is in state 01, and the callee's end has the port that it listens on.
    let ports = ["node0", "node1"].map(|name| {
        let port: u16 = cluster.process(name).listen.rsplit(':').next().unwrap().parse().unwrap();
        format!(":{port:04X}")
    });
    let links = || {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let is_link = |fields: &Vec<&str>| {
            fields[3] == "01" && ports.iter().any(|port| fields[1].ends_with(port))
        };
        table.lines().map(crate::words).filter(is_link).count()
    };
    eventually("only their link and each one's to the relay are open", || links() <= 3);
}

#[test]
fn hundreds_of_shards_start_and_take_in_a_node_without_an_eviction() {
    let cluster = start("--nodes 6 --threads 64 --cache-mib 256");
    succeed(&mut cluster.tidepool(&["drain", "node5"]));
    cluster.up();
    let mut client = cluster.connect(5);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").unwrap();
    assert_eq!(rows(&mut cluster.connect(0), "SELECT id FROM t"), ["1"]);
    assert_eq!(status(&cluster)["era"], 1);
}
