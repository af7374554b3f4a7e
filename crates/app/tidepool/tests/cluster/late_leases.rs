//! A node that hears the stores, but too late for a lease.

use std::time::Duration;

use tidepool_testbed::{RawClient, describe, eventually, rows, sqlstate};

use crate::control::behind_relays;
use crate::greedy_clients::raw;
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

#[test]
fn it_judges_no_login_by_the_roles_that_it_last_knew() {
    let cluster = start("--nodes 2 --threads 1");
    let (relays, _running) = behind_relays(&cluster, "node1");
    let near = &mut cluster.connect(0);
    let port = cluster.config(1).get_ports()[0];
    let log_in = |password| {
        RawClient::log_in_with(port, password, &[("user", "app"), ("database", "tidepool")]).err()
    };
    rows(near, "CREATE USER app PASSWORD 'old'");
    assert_eq!(log_in("old"), None);

    relays.iter().for_each(|relay| relay.set_delay(Duration::from_secs(600)));
    eventually("it is evicted", || rows(near, "SELECT count(*) FROM tidepool_members") == ["1"]);
    rows(near, "ALTER ROLE app PASSWORD 'new'");
    assert_eq!(log_in("new").unwrap(), "FATAL 57P03");
}

#[test]
fn the_holder_of_an_advisory_lock_is_cut_off_though_its_thread_is_in_a_long_function() {
    let cluster = start("--nodes 2 --threads 1");
    let (relays, _running) = behind_relays(&cluster, "node1");
    let [mut holder, mut unsynced, mut neighbour] = [1; 3].map(|node| raw(&cluster, node));
    holder.query("SELECT pg_advisory_lock(1)").lines();
    unsynced.extended("SELECT pg_advisory_lock(2)").message(b'H', &[]).send();
    while describe(&unsynced.receive().unwrap()).as_deref() != Some("SELECT 1") {}
    let long_call = "SELECT length(to_tsvector(repeat('running dogs ', 1000000))::text)";
    assert!(neighbour.query(long_call).send().is_silent_for(Duration::from_millis(200)));

    relays.iter().for_each(|relay| relay.set_delay(Duration::from_millis(130)));
    assert!(!holder.is_silent_for(Duration::from_secs(60)));
    assert!(!unsynced.is_silent_for(Duration::from_secs(60)));
    assert!(
        neighbour.is_silent_for(Duration::from_millis(1)),
        "the holder had to wait for the function"
    );
}

#[test]
fn being_ready_to_cut_off_holders_takes_no_descriptors() {
    let cluster = start("--nodes 1 --threads 1");
    let folder = format!("/proc/{}/fd", cluster.process("node0").find().unwrap());
    let descriptors = || std::fs::read_dir(&folder).unwrap().count();
    let mut holders = [0; 40].map(|node| raw(&cluster, node));
    let before = descriptors();
    for holder in &mut holders {
        let answer = holder.query("SELECT pg_advisory_lock_shared(1)").lines();
        assert_eq!(answer.last().unwrap(), "SELECT 1");
    }
    assert!(descriptors() < before + holders.len() / 2);
}
