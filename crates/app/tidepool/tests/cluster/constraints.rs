//! What must hold between transactions on different nodes: exclusion constraints, the order of
//! transaction ids, exported snapshots, and who waits for CREATE TRIGGER.

use std::thread;

use tidepool_testbed::{rows, sqlstate};

use crate::start;

#[test]
fn bookings_from_three_nodes_never_overlap() {
    let cluster = start("--nodes 3");
    let client = &mut cluster.connect(0);
    rows(client, "CREATE EXTENSION btree_gist");
    rows(
        client,
        "CREATE TABLE bookings (room int, during int4range, EXCLUDE USING gist (room WITH =, during WITH &&))",
    );
    thread::scope(|scope| {
        for node in 0..3 {
            let mut client = cluster.connect(node);
            scope.spawn(move || {
                for room in 0..100 {
                    let booking = format!("INSERT INTO bookings VALUES ({room}, '[{node},5)')");
                    let refusal = client.batch_execute(&booking).err();
                    assert!(refusal.is_none_or(|it| it.code().unwrap().code() == "23P01"));
                }
            });
        }
    });
    assert_eq!(rows(client, "SELECT count(*), count(DISTINCT room) FROM bookings"), ["100|100"]);
}

/// An outbox's reader takes the rows below the snapshot's `xmin`, and never looks there again.
#[test]
fn no_row_appears_below_a_snapshots_xmin() {
    let cluster = start("--nodes 3");
    let reader = &mut cluster.connect(0);
    rows(reader, "CREATE TABLE outbox (writer xid8 DEFAULT pg_current_xact_id())");
    let (mut read, mut horizon) = (0, "0".to_owned());
    let mut read_on = || {
        let next = format!(
            "SELECT xmin, (SELECT count(*) FROM outbox WHERE writer >= '{horizon}' AND writer < s.xmin) FROM pg_snapshot_xmin(pg_current_snapshot()) s (xmin)"
        );
        let answer = rows(reader, &next).remove(0);
        let (xmin, count) = answer.split_once('|').unwrap();
        (read, horizon) = (read + count.parse::<u32>().unwrap(), xmin.to_owned());
        read
    };
    thread::scope(|scope| {
        let writers = [0, 1, 2].map(|node| {
            let mut client = cluster.connect(node);
            scope.spawn(move || {
                for _ in 0..100 {
                    rows(&mut client, "BEGIN; INSERT INTO outbox DEFAULT VALUES; SELECT pg_sleep(random() / 100); COMMIT");
                }
            })
        });
        while !writers.iter().all(|writer| writer.is_finished()) {
            read_on();
        }
    });
    tidepool_testbed::eventually("every row has been read once", || read_on() == 300);
}

#[test]
fn creating_a_trigger_keeps_out_only_writers() {
    let cluster = start("--nodes 2");
    let (creator, other) = (&mut cluster.connect(0), &mut cluster.connect(1));
    rows(creator, "CREATE TABLE entries (amount int)");
    rows(
        creator,
        "CREATE FUNCTION negate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount = -NEW.amount; RETURN NEW; END'",
    );
    rows(other, "SET lock_timeout = '200ms'; BEGIN; TABLE entries");
    rows(
        creator,
        "BEGIN; CREATE TRIGGER negate BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION negate()",
    );
    rows(other, "TABLE entries; SAVEPOINT before");
    assert_eq!(sqlstate(other, "INSERT INTO entries VALUES (1)"), "55P03");
    rows(creator, "COMMIT");
    rows(other, "ROLLBACK TO before; RESET lock_timeout");
    assert_eq!(rows(other, "INSERT INTO entries VALUES (1) RETURNING amount"), ["-1"]);
}

#[test]
fn another_node_reads_at_an_exported_snapshot() {
    let cluster = start("--nodes 2");
    let (exporter, importer) = (&mut cluster.connect(0), &mut cluster.connect(1));
    rows(exporter, "CREATE TABLE counter AS SELECT 1 AS value");
    let snapshot =
        rows(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()")
            .remove(0);
    rows(importer, "UPDATE counter SET value = 2");
    let import = |name: &str| {
        format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '{name}'"
        )
    };
    rows(importer, &import(&snapshot));
    assert_eq!(rows(importer, "TABLE counter; COMMIT"), ["1"]);
    assert_eq!(sqlstate(importer, &import("7FFFFFFFFFFFFFFF")), "22023");

    let dump = cluster.scratch().join("dump");
    tidepool_testbed::succeed(
        cluster.command("pg_dump").args(["--jobs=3", "--format=directory", "--file"]).arg(dump),
    );
    let everything = tidepool_testbed::succeed(&mut cluster.command("pg_dumpall"));
    assert!(
        everything.contains("CREATE ROLE tidepool") && everything.contains("COPY public.counter")
    );
}
