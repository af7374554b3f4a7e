//! A node's links come and go with the cluster's members, whatever its threads are doing.

use std::thread;

use tidepool_testbed::{eventually, rows, succeed};

use crate::start;

#[test]
fn a_thread_that_is_held_up_gets_links_to_a_new_node_and_to_restarted_stores() {
    let cluster = start("--nodes 2 --threads 1");
    cluster.terminate("node1");
    cluster.connect(0).batch_execute("CREATE TABLE payments (id int PRIMARY KEY)").unwrap();
    let era = cluster.metric("tidepool_era");

    // A row that takes minutes, and is computed in one step.
    let mut report = cluster.connect(0);
    let digests = (0..1600).map(|number| format!("md5(repeat('x', {}))", 60_000_000 + number));
    let query = format!("SELECT {}", digests.collect::<Vec<_>>().join(", "));
    thread::spawn(move || report.batch_execute(&query).ok());
    thread::sleep(std::time::Duration::from_millis(500));

    for name in ["store0", "store1", "store2"] {
        cluster.terminate(name);
        cluster.restart(name);
        cluster.wait_until_ready(name);
    }
    cluster.restart("node1");
    cluster.wait_until_ready("node1");
    cluster.connect(1).batch_execute("INSERT INTO payments SELECT generate_series(1, 99)").unwrap();
    assert_eq!(cluster.metric("tidepool_era"), 2.0 * era);
}

#[test]
fn the_youngest_node_is_known_to_have_left() {
    let cluster = start("--nodes 2");
    let youngest = "SELECT name FROM tidepool_members ORDER BY incarnation DESC LIMIT 1";
    let name = rows(&mut cluster.connect(0), youngest).remove(0);
    let leaver = u16::from(name == "node1");
    let mut listener = cluster.connect(leaver);
    listener.batch_execute("LISTEN payments").unwrap();
    cluster.kill(&name);
    eventually("it is evicted", || cluster.metric("tidepool_era") > 1.0);
    cluster.wait_until_ready(&format!("node{}", 1 - leaver));
    succeed(&mut cluster.tidepool(&["drain", &name]));

    let mut sender = cluster.connect(1 - leaver);
    let logged = || cluster.metric("tidepool_log_appended_bytes_total");
    let before = logged();
    let notices =
        "SELECT pg_notify('payments', repeat(md5(n::text), 200)) FROM generate_series(1, 99) n";
    sender.batch_execute(notices).unwrap();
    sender.batch_execute("CREATE TABLE something_to_log ()").unwrap();
    let bytes = logged() - before;
    assert!(0.0 < bytes && bytes < 50_000.0, "{bytes} bytes were logged");
}
