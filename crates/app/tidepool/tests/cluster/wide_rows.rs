//! Statements on many rows, each so wide that a few hundred are more than a transaction can keep.

use tidepool_testbed::{rows, succeed};

use crate::shortages::peak_mib;
use crate::start;

#[test]
fn a_statement_may_write_any_number_of_wide_rows() {
    let cluster = start("--nodes 1");
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE documents (id int PRIMARY KEY, body text);
                  CREATE TABLE archive (LIKE documents INCLUDING ALL)";
    client.batch_execute(schema).unwrap();
    for first in (0..250).step_by(25) {
        let ids = format!("generate_series({first}, {first} + 24) id");
        let load = format!("INSERT INTO documents SELECT id, repeat('x', 300000) FROM {ids}");
        client.batch_execute(&load).unwrap();
    }
    for statement in [
        "UPDATE documents SET body = body || 'y'",
        "INSERT INTO archive SELECT * FROM documents",
        "DELETE FROM documents",
        "INSERT INTO documents SELECT id, '' FROM archive",
        "UPDATE documents SET body = repeat('z', 300000)",
    ] {
        assert_eq!(client.execute(statement, &[]).expect(statement), 250);
    }
    assert_eq!(rows(&mut client, "SELECT sum(length(body)) FROM archive"), ["75000250"]);
}

#[test]
fn a_foreign_key_locks_all_of_its_parents_however_wide() {
    let cluster = start("--nodes 2");
    let (mut inserter, mut other) = (cluster.connect(0), cluster.connect(1));
    let schema = "CREATE TABLE documents (id int PRIMARY KEY, code int UNIQUE, body text);
                  CREATE TABLE notes (code int REFERENCES documents (code));
                  INSERT INTO documents SELECT n, n, repeat('x', 1000000) FROM generate_series(0, 9) n";
    inserter.batch_execute(schema).unwrap();
    inserter.batch_execute("BEGIN; INSERT INTO notes SELECT generate_series(0, 9)").unwrap();
    assert_eq!(rows(&mut other, "SELECT id FROM documents FOR UPDATE SKIP LOCKED"), [""; 0]);
}

/// The rows have 400 MB or more, and the node 300 MiB.
fn lock_under_a_tight_limit(row_bytes: &[usize]) {
    let cluster = start("--nodes 1 --threads 1");
    let mut client = cluster.connect(0);
    rows(&mut client, "CREATE TABLE documents (id int PRIMARY KEY, body text)");
    for (id, bytes) in row_bytes.iter().enumerate() {
        rows(&mut client, &format!("INSERT INTO documents VALUES ({id}, repeat('x', {bytes}))"));
    }
    drop(client);
    cluster.down();
    succeed(cluster.tidepool(&["up"]).env("TIDEPOOL_MEMORY_MIB", "300"));
    let ids = Vec::from_iter((0..row_bytes.len()).map(|id| id.to_string()));
    let lock = format!("SELECT id FROM documents WHERE id IN ({}) FOR UPDATE", ids.join(", "));
    assert_eq!(rows(&mut cluster.connect(0), &lock), ids);
    let peak = peak_mib(&cluster, "node0");
    assert!(peak < 450, "the node grew to {peak} MiB");
}

#[test]
fn a_short_list_of_the_widest_rows_is_locked_within_the_nodes_memory() {
    lock_under_a_tight_limit(&[12_000_000; 40]);
}

#[test]
fn a_list_of_wide_rows_is_locked_within_the_nodes_memory() {
    lock_under_a_tight_limit(&[2_000_000; 200]);
}

#[test]
fn wide_rows_that_follow_narrow_ones_are_locked_within_the_nodes_memory() {
    lock_under_a_tight_limit(&[&[10; 40][..], &[2_000_000; 200]].concat());
}

#[test]
fn a_row_that_grows_during_a_wait_does_not_make_the_waiter_take_a_new_one() {
    let cluster = start("--nodes 2");
    let [mut holder, mut waiter, mut other] = [0, 1, 0].map(|node| cluster.connect(node));
    rows(
        &mut holder,
        "CREATE TABLE w (id int PRIMARY KEY, n int, body text); INSERT INTO w SELECT generate_series(1, 30), 0",
    );
    rows(&mut holder, "BEGIN; UPDATE w SET n = 5 WHERE id = 1");
    let ids = Vec::from_iter((1..=30).map(|it| it.to_string())).join(",");
    let update = std::thread::spawn(move || {
        waiter.batch_execute(&format!("UPDATE w SET n = n + 1 WHERE id IN ({ids})"))
    });
    tidepool_testbed::eventually("it waits", || {
        !rows(&mut other, "SELECT 1 FROM pg_locks WHERE NOT granted").is_empty()
    });
    for sql in [
        "UPDATE w SET body = repeat('x', 1500000) WHERE id = 2",
        "DELETE FROM w WHERE id = 30",
        "INSERT INTO w VALUES (30, 100)",
    ] {
        rows(&mut other, sql);
    }
    rows(&mut holder, "COMMIT");
    // The promise allows a retry for a row that was replaced.
    let outcome = update.join().unwrap().map_err(|error| error.code().unwrap().code().to_owned());
    assert!(outcome.as_ref().err().is_none_or(|state| state == "40001"), "{outcome:?}");
    let first = if outcome.is_ok() { "6" } else { "5" };
    assert_eq!(rows(&mut other, "SELECT n FROM w WHERE id = 1"), [first]);
    assert_eq!(rows(&mut other, "SELECT n FROM w WHERE id = 30"), ["100"]);
}
