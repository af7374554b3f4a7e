//! A request that waits for a row has done all that came before, and nothing that comes after.

use tidepool_testbed::{Cluster, RawClient, eventually};

use crate::ddl_beside_queues::{connect, queue};
use crate::snapshots::{run, value};
use crate::start;

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
    CREATE TABLE quota (id int PRIMARY KEY, n int); INSERT INTO quota VALUES (1, 0);
    CREATE TABLE log (id int PRIMARY KEY, quota int REFERENCES quota);
    CREATE FUNCTION add_to_both() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE quota SET n = n + 1 WHERE id = 1; UPDATE t SET n = n + 1 WHERE id = 1; END $$";
const HOLD: &str = "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE";
const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1";

/// Enough waiters for a row that is held FOR UPDATE that later ones are not sent back. They are in no one's way afterwards.
pub fn crowd(cluster: &Cluster, table: &str) -> Vec<RawClient> {
    let mut crowd = Vec::from_iter((0..16).map(|_| connect(cluster, 0)));
    let check = format!("SELECT FROM {table} WHERE id = 1 FOR KEY SHARE");
    crowd.iter_mut().for_each(|client| _ = client.query(&check).send());
    let (mut watcher, waits) = (connect(cluster, 0), "SELECT count(*) FROM tidepool_lock_waits");
    eventually("they wait", || value(&mut watcher, waits) == "16");
    crowd
}

#[test]
fn a_waiter_holds_what_its_earlier_statements_took() {
    let cluster = start("--nodes 2");
    let [mut holder, mut watcher, mut first, mut second] =
        [0, 0, 0, 1].map(|node| connect(&cluster, node));
    run(&mut holder, SCHEMA);
    let add_to_quota = "UPDATE quota SET n = n + 1 WHERE id = 1";
    let multiply = "UPDATE quota SET n = n * 10 WHERE id = 1 RETURNING n";
    for (earlier, later, outcome) in [
        (format!("{add_to_quota}; {ADD}"), multiply, "(10)"),
        ("SELECT add_to_both()".to_owned(), multiply, "(110)"),
        (format!("BEGIN; {add_to_quota}; {ADD}; COMMIT"), add_to_quota, "UPDATE 1"),
        (format!("INSERT INTO log VALUES (1); {ADD}"), "INSERT INTO log VALUES (1)", "ERROR 23505"),
        (format!("INSERT INTO log VALUES (2, 1); {ADD}"), "DELETE FROM quota", "ERROR 23503"),
    ] {
        run(&mut holder, HOLD);
        queue(&mut first, &earlier, &mut watcher);
        queue(&mut second, later, &mut watcher);
        run(&mut holder, "COMMIT");
        assert!(first.lines().iter().all(|line| !line.starts_with("ERROR")), "{earlier}");
        assert_eq!(second.lines()[0], outcome, "{earlier}");
    }
}

#[test]
fn a_waiters_earlier_statements_do_not_run_again() {
    let cluster = start("--nodes 3");
    let [mut holder, mut watcher, mut waiter] = [0, 0, 1].map(|node| connect(&cluster, node));
    run(&mut holder, SCHEMA);
    let meanwhile: [&dyn Fn(); 3] = [
        &|| _ = run(&mut connect(&cluster, 0), "GRANT SELECT ON log TO PUBLIC"),
        // Its guess that the key is free turns out wrong.
        &|| _ = run(&mut connect(&cluster, 0), "INSERT INTO log VALUES (1)"),
        &|| cluster.kill("node2"),
    ];
    for (number, event) in meanwhile.into_iter().enumerate() {
        run(&mut holder, HOLD);
        let insert = format!("INSERT INTO log VALUES ({number}) ON CONFLICT DO NOTHING");
        queue(&mut waiter, &format!("SELECT n FROM quota; {ADD}; {insert}"), &mut watcher);
        event();
        run(&mut holder, "UPDATE quota SET n = n + 1; COMMIT");
        assert_eq!(waiter.lines()[0], format!("({number})"));
    }
    assert_eq!(value(&mut holder, "SELECT n FROM t"), "3");
}
