//! What becomes of sessions, and of what they made, when their cluster becomes a standby or is promoted.

use std::net::{TcpListener, TcpStream};
use std::process::Command;

use tidepool_testbed::{Background, Cluster, eventually, rows, succeed};

use crate::archives::followed;
use crate::standby::Bucket;
use crate::start;
use crate::takeovers::standing_by;

fn without_node1<T>(cluster: &Cluster, work: impl FnOnce() -> T) -> T {
    cluster.pause("node1");
    eventually("it is evicted", || {
        let status = cluster.tidepool(&["status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains("node1 was evicted")
    });
    let outcome = work();
    cluster.resume("node1");
    cluster.wait_until_ready("node1");
    outcome
}

#[test]
fn a_node_that_missed_the_change_ends_its_sessions_and_a_second_promotion_ends_none() {
    let (first, second) = (start("--nodes 1"), start("--nodes 2"));
    rows(&mut first.connect(0), "CREATE TABLE payments AS SELECT 1");
    let archive = first.scratch().join("archive");
    let _backup = followed(&first, &archive);

    let mut pooled = second.connect(1);
    let _standby = without_node1(&second, || standing_by(&second, &archive));
    assert!(pooled.batch_execute("DELETE FROM payments").is_err());
    let mut pooled = second.connect(1);
    without_node1(&second, || succeed(&mut second.tidepool(&["promote"])));
    eventually("the session ends", || pooled.batch_execute("SHOW in_hot_standby").is_err());

    let client = &mut second.connect(1);
    rows(client, "BEGIN; INSERT INTO payments VALUES (2)");
    succeed(&mut second.tidepool(&["promote"]));
    assert_eq!(rows(client, "COMMIT; TABLE payments ORDER BY 1"), ["1", "2"]);
}

#[test]
fn a_cluster_that_is_used_while_the_backup_is_checked_becomes_no_standby() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let bucket = Bucket::start(&first);
    let mut backup = bucket.by(&bucket.address, first.tidepool(&["backup", "--follow", "--to"]));
    let mut backup = Background::start(&mut backup);
    backup.output_line();

    // The command calls the bucket only once it has found the cluster unused.
    let gate = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = gate.local_addr().unwrap().to_string();
    let mut standby = bucket.by(&address, second.tidepool(&["standby", "--from"]));
    let mut standby = Background::start(&mut standby);
    let first_call = gate.accept().unwrap().0;
    rows(&mut second.connect(0), "CREATE USER intruder SUPERUSER");
    let target = bucket.address.clone();
    std::thread::spawn(move || {
        for near in std::iter::once(first_call).chain(gate.incoming().flatten()) {
            let far = TcpStream::connect(&target).unwrap();
            for ends in [[&near, &far], [&far, &near]] {
                let [mut from, mut to] = ends.map(|it| it.try_clone().unwrap());
                std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    assert!(!standby.has_output_line(), "it serves reads");
    while !standby.error_line().contains("has been used") {}
    rows(&mut second.connect(0), "DROP USER intruder");
}

#[test]
fn a_promotion_ends_the_sessions_of_a_node_that_only_the_command_cannot_reach() {
    let (first, second) = (start("--nodes 1"), start("--nodes 2"));
    let archive = first.scratch().join("archive");
    let _backup = followed(&first, &archive);
    let _standby = standing_by(&second, &archive);
    let mut pooled = second.connect(1);

    promote_without_reaching_node1(&second);
    eventually("the session ends", || pooled.batch_execute("SHOW in_hot_standby").is_err());
    assert_eq!(rows(&mut second.connect(1), "SHOW in_hot_standby"), ["off"]);
}

fn promote_without_reaching_node1(second: &Cluster) {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/refuse_port.c");
    let library = second.scratch().join("refuse_port.so");
    succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    let address = second.process("node1").listen;
    let port = address.rsplit(':').next().unwrap();
    succeed(second.tidepool(&["promote"]).env("LD_PRELOAD", library).env("REFUSED_PORT", port));
}

#[test]
fn a_promotion_renumbers_a_node_that_only_the_command_cannot_reach() {
    let (first, second) = (start("--nodes 2 --threads 2"), start("--nodes 2 --threads 1"));
    let archive = first.scratch().join("archive");
    let _tools = (followed(&first, &archive), standing_by(&second, &archive));
    for _ in 0..4 {
        first.terminate("node1");
        first.up();
    }
    rows(&mut first.connect(0), "CREATE TABLE payments (id int)");
    eventually("it arrives", || second.connect(0).batch_execute("TABLE payments").is_ok());
    promote_without_reaching_node1(&second);
    rows(&mut second.connect(0), "INSERT INTO payments VALUES (1)");
}

#[test]
fn the_role_of_the_database_does_not_keep_a_promotion_from_ending_readers() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let (archive, admin) = (first.scratch().join("archive"), &mut first.connect(0));
    rows(
        admin,
        "CREATE ROLE app; CREATE TABLE ledger (id int); ALTER DATABASE tidepool SET role = app",
    );
    let _tools = (followed(&first, &archive), standing_by(&second, &archive));
    let (reader, watcher) = (&mut second.connect(0), &mut second.connect(0));
    rows(reader, "SET ROLE NONE; BEGIN; TABLE ledger");
    rows(admin, "ALTER TABLE ledger ADD memo text");
    eventually("it waits", || {
        !rows(watcher, "SET ROLE NONE; TABLE tidepool_lock_waits").is_empty()
    });
    let mut promotion = Background::start(second.tidepool(&["promote", "--from"]).arg(&archive));
    eventually("it is promoted", || promotion.has_ended());
    promotion.finish();
}
