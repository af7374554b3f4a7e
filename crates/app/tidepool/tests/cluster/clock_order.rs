//! Times that are read under a row's lock rise with its holders, though the machines' clocks differ.

use tidepool_testbed::{Background, Cluster, eventually, postgres, rows};

use crate::start;

pub fn shift_clock(cluster: &Cluster, number: u16, seconds: &str) -> Background {
    let name = &format!("node{number}");
    let in_folder = |folder: std::fs::DirEntry| folder.path().join("faketime/libfaketimeMT.so.1");
    let mut libraries = std::fs::read_dir("/usr/lib").unwrap().flatten().map(in_folder);
    let library = libraries.find(|it| it.exists()).expect("faketime is installed");
    cluster.kill(name);
    let argv = cluster.process(name).argv;
    let mut node = cluster.command(&argv[0]);
    node.args(&argv[1..]).env("LD_PRELOAD", library).env("FAKETIME", seconds);
    node.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("FAKETIME_DISABLE_SHM", "1");
    let node = Background::start(&mut node);
    let connect = || cluster.config(number).connect(postgres::NoTls)?.batch_execute("SELECT");
    eventually("it serves", || connect().is_ok());
    node
}

#[test]
fn a_session_whose_clock_is_behind_never_goes_back_in_time() {
    let cluster = start("--nodes 2 --threads 1");
    let _node = shift_clock(&cluster, 1, "-1");
    let [mut other, mut own] = [0, 1].map(|node| cluster.connect(node));
    own.batch_execute("CREATE TABLE period (at timestamptz)").unwrap();
    for start in ["now()", "statement_timestamp()", "'now'::timestamptz"] {
        for client in [&mut other, &mut own] {
            client.batch_execute("INSERT INTO period VALUES (clock_timestamp())").unwrap();
        }
        let read = &rows(&mut own, "SELECT clock_timestamp()::text")[0];
        assert_eq!(rows(&mut own, &format!("SELECT ({start} >= '{read}')::int")), ["1"], "{start}");
    }
    let [first, second] = [(); 2].map(|()| rows(&mut own, "SELECT now()::text"));
    assert_ne!(first, second);
    let procedure =
        "DO 'DECLARE at timestamptz = clock_timestamp(); BEGIN COMMIT; ASSERT now() >= at; END'";
    own.batch_execute(procedure).unwrap();
}

#[test]
fn a_node_whose_clock_is_behind_gives_no_earlier_time_under_a_lock() {
    let cluster = start("--nodes 2 --threads 1");
    let _node = shift_clock(&cluster, 1, "-1");
    assert_postings_are_in_order(&cluster);
}

#[test]
fn a_clock_that_is_far_ahead_does_not_end_the_order_of_the_others() {
    let cluster = start("--nodes 3 --threads 1");
    let _nodes = [shift_clock(&cluster, 1, "-1"), shift_clock(&cluster, 2, "+3600")];
    rows(&mut cluster.connect(2), "CREATE TABLE reading AS SELECT clock_timestamp()");
    assert_postings_are_in_order(&cluster);
}

fn assert_postings_are_in_order(cluster: &Cluster) {
    let mut clients = [0, 1].map(|node| cluster.connect(node));
    let tables =
        "CREATE TABLE account AS SELECT 0 AS n; CREATE TABLE entry (n int, at timestamptz)";
    clients[0].batch_execute(tables).unwrap();
    for turn in 0..10 {
        let posting = "UPDATE account SET n = n + 1; INSERT INTO entry SELECT n, clock_timestamp() FROM account";
        clients[turn % 2].batch_execute(posting).unwrap();
    }
    let in_order = rows(&mut clients[0], "SELECT n FROM entry ORDER BY at, n DESC");
    assert_eq!(in_order, Vec::from_iter((1..=10).map(|n| n.to_string())));
}

/// A node that is ahead posts and goes, and then all restart before the others' clocks have caught up.
fn assert_order_outlasts_a_restart(meanwhile: impl FnOnce(&Cluster, Background)) {
    let cluster = start("--nodes 2 --threads 1");
    let posting =
        "UPDATE account SET n = n + 1; INSERT INTO entry SELECT n, clock_timestamp() FROM account";
    let ahead = shift_clock(&cluster, 1, "+4.8");
    let tables =
        "CREATE TABLE account AS SELECT 0 AS n; CREATE TABLE entry (n int, at timestamptz)";
    rows(&mut cluster.connect(1), &format!("{tables}; {posting}"));
    meanwhile(&cluster, ahead);
    cluster.kill("node0");
    cluster.restart("node0");
    cluster.wait_until_ready("node0");
    let client = &mut cluster.connect(0);
    rows(client, posting);
    assert_eq!(rows(client, "SELECT n FROM entry ORDER BY at, n DESC"), ["1", "2"]);
}

#[test]
fn no_time_goes_back_when_all_nodes_are_killed() {
    assert_order_outlasts_a_restart(|_, ahead| drop(ahead));
}

/// Its pages are written as it leaves, so its log is needed for nothing but the time.
#[test]
fn nor_when_the_node_that_was_ahead_has_left_in_good_order() {
    assert_order_outlasts_a_restart(|_, mut ahead| {
        ahead.terminate();
        eventually("it has left", || ahead.has_ended());
    });
}
