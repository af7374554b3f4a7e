//! Queries that take no snapshot, and the statistics by which they are planned.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use tidepool_testbed::rows;

use crate::start;

const ACCOUNTS: &str = "
    CREATE TABLE account (id int PRIMARY KEY, number text UNIQUE, balance int, filler text);
    INSERT INTO account SELECT id, 'n' || id, 0, repeat('x', 200) FROM generate_series(1, 3000) id";

/// The reader's node has heard of no timestamp since the writer's commit. The second writer spills
/// its rows, and so commits without writing at their keys.
#[test]
fn a_query_sees_the_commit_that_another_node_has_just_acknowledged() {
    let cluster = start("--nodes 3");
    cluster.connect(0).batch_execute(ACCOUNTS).unwrap();
    let queries = [
        "SELECT balance FROM account WHERE number = 'n7'",
        "SELECT max(balance) FROM account WHERE id BETWEEN 5 AND 9",
        "SELECT b.balance FROM account a JOIN account b ON b.id = a.id - 2000 WHERE a.id = 2007",
    ];
    let mut expected = 0;
    for (node, memory) in [(0, "64MB"), (1, "0")] {
        let mut writer = cluster.connect(node);
        writer.batch_execute(&format!("SET tidepool.transaction_memory = '{memory}'")).unwrap();
        let mut readers = [1, 2].map(|node| cluster.connect(node));
        for round in 0..60 {
            let (reader, query) = (&mut readers[round % 2], queries[round % 3]);
            writer
                .batch_execute("BEGIN; UPDATE account SET balance = balance + 1 WHERE id IN (7, 8)")
                .unwrap();
            // Guesses that hold keep the query guessing.
            for _ in 0..10 {
                assert_eq!(rows(reader, query), [expected.to_string()], "{query}");
            }
            writer.batch_execute("COMMIT").unwrap();
            expected += 1;
            assert_eq!(rows(reader, query), [expected.to_string()], "{query}");
        }
    }
}

#[test]
fn a_query_that_reads_in_several_steps_sees_whole_transfers() {
    let (cluster, is_done) = (start("--nodes 3"), AtomicBool::new(false));
    cluster.connect(0).batch_execute(ACCOUNTS).unwrap();
    let transfer = "UPDATE account SET balance = balance + CASE id WHEN 1 THEN -1 ELSE 1 END WHERE id IN (1, 2900)";
    let total = "SELECT (SELECT balance FROM account WHERE number = 'n1')
                      + (SELECT sum(balance) FROM account WHERE id > 2890)";
    thread::scope(|scope| {
        let (mut writer, is_done) = (cluster.connect(0), &is_done);
        scope.spawn(move || {
            let outcome = (0..300).try_for_each(|_| writer.batch_execute(transfer));
            is_done.store(true, Ordering::Relaxed);
            outcome.unwrap();
        });
        for mut reader in [1, 2].map(|node| cluster.connect(node)) {
            scope.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    assert_eq!(rows(&mut reader, total), ["0"]);
                }
            });
        }
    });
}

#[test]
fn a_table_is_sampled_without_analyze_and_again_after_it() {
    let cluster = start("--nodes 2");
    let (mut loader, mut other) = (cluster.connect(0), cluster.connect(1));
    loader.batch_execute(ACCOUNTS).unwrap();
    let mut is_estimated_at = |actual: f64| {
        let plan = rows(&mut other, "EXPLAIN SELECT * FROM account").concat();
        let estimate: f64 =
            plan.split_once("rows=").unwrap().1.trim_end_matches(')').parse().unwrap();
        (actual / 2.0..actual * 2.0).contains(&estimate)
    };
    // A tree's parents hear of new leaves a little later.
    tidepool_testbed::eventually("the estimate is near", || is_estimated_at(3000.0));
    loader.batch_execute("DELETE FROM account WHERE id % 10 > 0").unwrap();
    loader.batch_execute("ANALYZE account").unwrap();
    assert!(is_estimated_at(300.0));
    let counted = "SELECT reltuples BETWEEN 150 AND 600 FROM pg_class WHERE relname = 'account'";
    assert_eq!(rows(&mut other, counted), ["t"]);
}

/// No page of the index is read often enough to be copied on its own account.
#[test]
fn an_index_that_is_only_read_is_copied_and_still_shows_the_next_write() {
    let cluster = start("--nodes 3");
    let mut clients = [0, 1, 2].map(|node| cluster.connect(node));
    clients[0]
        .batch_execute(
            "CREATE TABLE card (id int PRIMARY KEY, number text UNIQUE);
             INSERT INTO card SELECT id, repeat(md5(id::text), 10) FROM generate_series(1, 4000) id",
        )
        .unwrap();
    let lookup = |id: usize| format!("SELECT id FROM card WHERE number = repeat(md5('{id}'), 10)");
    let mut ids = (1..=4000).cycle();
    tidepool_testbed::eventually("nearly all lookups are local", || {
        let is_local = |&id: &usize| {
            let plan = rows(&mut clients[id % 3], &format!("EXPLAIN ANALYZE {}", lookup(id)));
            plan.iter().any(|line| line.ends_with("Remote Operations: 0"))
        };
        ids.by_ref().take(100).filter(is_local).count() >= 95
    });
    for id in 1..=30 {
        clients[id % 3].batch_execute(&format!("DELETE FROM card WHERE id = {id}")).unwrap();
        clients.iter_mut().for_each(|client| assert!(rows(client, &lookup(id)).is_empty()));
    }
}

/// The function's second read is refused whenever a transfer has come since the reader's node last heard.
#[test]
fn a_stable_function_that_reads_at_a_guess_sees_whole_transfers_and_all_earlier_ones() {
    let cluster = start("--nodes 3");
    let (mut writer, mut reader) = (cluster.connect(0), cluster.connect(1));
    writer.batch_execute(ACCOUNTS).unwrap();
    writer
        .batch_execute(
            "CREATE FUNCTION balances() RETURNS text STABLE LANGUAGE plpgsql AS $$
             DECLARE calm int := (SELECT balance FROM account WHERE id = 1500);
                     low int := (SELECT balance FROM account WHERE number = 'n1');
             BEGIN RETURN concat_ws(' ', calm, low, (SELECT sum(balance) FROM account WHERE id > 2890)); END $$",
        )
        .unwrap();
    let transfer = "UPDATE account SET balance = balance + CASE id WHEN 1 THEN -1 ELSE 1 END WHERE id IN (1, 2900)";
    let queries = ["SELECT balances()", "SELECT balances() FROM account WHERE id IN (700, 3001)"];
    for round in 1..=60 {
        writer.batch_execute(transfer).unwrap();
        // Guesses that hold keep the query guessing.
        for _ in 0..10 {
            assert_eq!(rows(&mut reader, queries[round % 2]), [format!("0 -{round} {round}")]);
        }
    }
}
