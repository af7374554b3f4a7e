//! A node that hears the stores, but too late for a lease.

use std::time::Duration;

use tidepool_testbed::{eventually, rows, sqlstate};

use crate::control::behind_relays;
use crate::start;

#[test]
fn it_is_evicted_refuses_its_clients_and_returns_once_it_is_near() {
    let cluster = start("--nodes 2 --threads 1");
    let (relays, _running) = behind_relays(&cluster, "node1");
    let [mut near, mut holder, mut idle] = [0, 1, 1].map(|node| cluster.connect(node));
    rows(&mut near, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    rows(&mut holder, "BEGIN; UPDATE t SET n = 100 RETURNING n");

    relays.iter().for_each(|relay| relay.set_delay(Duration::from_millis(130)));
    eventually("it is evicted", || {
        rows(&mut near, "SELECT count(*) FROM tidepool_members") == ["1"]
    });
    assert_eq!(rows(&mut near, "UPDATE t SET n = n + 1 RETURNING n"), ["1"]);
    assert_eq!(sqlstate(&mut holder, "COMMIT"), "57P03");
    assert_eq!(sqlstate(&mut idle, "SELECT n FROM t"), "57P03");

    relays.iter().for_each(|relay| relay.set_delay(Duration::ZERO));
    cluster.wait_until_ready("node1");
    assert_eq!(rows(&mut cluster.connect(1), "SELECT n FROM t"), ["1"]);
}
