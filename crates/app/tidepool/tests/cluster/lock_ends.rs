//! Whoever has heard that a transaction has ended, or has got one of its rows, finds all its locks free.

use std::time::{Duration, Instant};

use tidepool_testbed::{Cluster, rows};

use crate::{TIDEPOOL, start, words};

const TAKE: &str = "SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

#[test]
fn the_next_holder_of_a_row_meets_no_lock_of_the_last() {
    let cluster = start("--nodes 3 --threads 1");
    let tables = "CREATE TABLE turn (id int PRIMARY KEY, n int); INSERT INTO turn VALUES (1, 0);
        CREATE TABLE job (id int PRIMARY KEY, n int); INSERT INTO job VALUES (1, 0)";
    cluster.connect(0).batch_execute(tables).unwrap();
    let increment = "UPDATE turn SET n = n + 1 WHERE id = 1";
    for turn in [increment.to_owned(), format!("{increment} RETURNING n")] {
        for (look, then) in [
            (TAKE, "UPDATE job SET n = n + 1 WHERE id = 1"),
            ("SELECT id FROM job FOR UPDATE NOWAIT", "ROLLBACK TO s; SELECT FROM job FOR SHARE"),
            ("SELECT pg_try_advisory_xact_lock(1)::int", ""),
        ] {
            let work = |node| {
                let mut client = cluster.connect(node);
                for _ in 0..25 {
                    client.batch_execute(&format!("BEGIN; {turn}")).unwrap();
                    assert_eq!(
                        rows(&mut client, &format!("SAVEPOINT s; {look}")),
                        ["1"],
                        "{turn}; {look}"
                    );
                    client.batch_execute(then).unwrap();
                    client.batch_execute("COMMIT").unwrap();
                }
            };
            std::thread::scope(|scope| {
                (0..4).for_each(|it| drop(scope.spawn(move || work(it % 3))))
            });
        }
    }
}

#[test]
fn an_end_is_not_acknowledged_while_a_paused_owner_has_its_locks() {
    let arguments = words("--nodes 2 --threads 1 --placement operations");
    let cluster =
        Cluster::start_in(&[("TIDEPOOL_TOLERATED_SILENCE_MS", "1500")], TIDEPOOL, &arguments);
    let mut holder = cluster.connect(0);
    let for_each_table =
        |sql: &str| String::from_iter((0..16).map(|it| sql.replace('#', &it.to_string())));
    holder
        .batch_execute(&for_each_table(
            "CREATE TABLE job# (id int PRIMARY KEY); INSERT INTO job# VALUES (1);",
        ))
        .unwrap();
    holder
        .batch_execute(&format!("BEGIN; {}", for_each_table("SELECT FROM job# FOR UPDATE;")))
        .unwrap();
    let until = Instant::now() + Duration::from_millis(1200);
    cluster.pause("node1");
    cluster.wait_until_paused("node1");
    std::thread::scope(|scope| {
        let ending = scope.spawn(|| holder.batch_execute("ROLLBACK").map(|()| Instant::now()));
        std::thread::sleep(until.saturating_duration_since(Instant::now()));
        cluster.resume("node1");
        assert!(ending.join().unwrap().unwrap() >= until);
    });
}
