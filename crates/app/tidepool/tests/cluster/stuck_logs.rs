//! A log that is not being trimmed stops commits in the end, so an operator must hear of it before.
//! And one that does not sync must keep no client beyond its timeout.

use std::time::{Duration, Instant};

use tidepool_testbed::{Relay, eventually, succeed};

use crate::backups::follow;
use crate::control::behind_relays;
use crate::greedy_clients::raw;
use crate::start;

#[test]
fn the_status_says_that_logs_are_not_being_trimmed() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    let says_so = || succeed(&mut cluster.tidepool(&["status"])).contains("not being trimmed");
    let mut backup = follow(&cluster, archive.path());
    assert!(backup.output_line().contains("is complete"));
    assert!(!says_so());

    backup.pause();
    cluster.connect(0).batch_execute("CREATE TABLE t AS SELECT 1").unwrap();
    eventually("the status says so", says_so);
    backup.resume();
    eventually("it no longer does", || !says_so());
}

#[test]
fn a_timeout_ends_a_wait_for_definitions_that_are_being_committed() {
    let cluster = start("--nodes 2");
    let nodes = ["node0", "node1"].map(|name| behind_relays(&cluster, name));
    let (writer, mut clients) = (&mut raw(&cluster, 0), [1; 4].map(|node| raw(&cluster, node)));
    for client in &mut clients {
        client.query("SET statement_timeout = 100").lines();
    }
    writer.query("CREATE TABLE kept (); CREATE TABLE doomed ()").lines();
    writer.query("BEGIN; DROP TABLE doomed").lines();
    nodes.iter().flat_map(|(relays, _)| relays).for_each(Relay::cut_logs);
    assert!(writer.query("COMMIT").send().is_silent_for(Duration::from_secs(1)));

    // Some share a thread, and so wait for their turn to read.
    let start = Instant::now();
    clients.iter_mut().for_each(|client| _ = client.query("TABLE kept").send());
    for client in &mut clients {
        assert_eq!(client.lines(), ["ERROR 57014"]);
    }
    assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());

    nodes.iter().flat_map(|(relays, _)| relays).for_each(Relay::heal);
    eventually("they go on", || clients[0].query("TABLE kept").lines() == ["SELECT 0"]);
}
