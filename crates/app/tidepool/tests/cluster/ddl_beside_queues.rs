//! What DDL does to the transactions that wait in a crowd, and so ahead of their locks.

use std::time::Duration;

use tidepool_testbed::{Cluster, PASSWORD, RawClient, eventually};

use crate::snapshots::{run, value};
use crate::stalled_rows::crowd;
use crate::start;

const SCHEMA: &str = "
    CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 0), (2, 0);
    CREATE TABLE entries (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
    CREATE TABLE other (id int)";
const HOLD: &str = "BEGIN; SELECT FROM hot WHERE id = 1 FOR UPDATE";
const ADD: &str = "UPDATE hot SET n = n + 1 WHERE id = 1; INSERT INTO entries DEFAULT VALUES";

pub fn connect(cluster: &Cluster, node: u16) -> RawClient {
    RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap()
}

pub fn queue(client: &mut RawClient, sql: &str, watcher: &mut RawClient) {
    let waits = format!("SELECT pg_blocking_pids({}) <> '{{}}'", client.process_id());
    client.query(sql).send();
    eventually("it waits", || value(watcher, &waits) == "t");
    assert!(client.is_silent_for(Duration::from_millis(50)));
}

#[test]
fn ddl_on_another_table_makes_no_waiter_run_again() {
    let cluster = start("--nodes 2");
    let [mut holder, mut migrator, mut waiter] = [0, 0, 1].map(|node| connect(&cluster, node));
    run(
        &mut migrator,
        &format!("{SCHEMA}; ALTER TABLE entries ADD began timestamptz DEFAULT now()"),
    );
    let mut runs_again_after = |ddl| {
        run(&mut holder, HOLD);
        let _crowd = crowd(&cluster, "hot");
        queue(&mut waiter, ADD, &mut migrator);
        let queued = value(&mut migrator, "SELECT clock_timestamp()");
        run(&mut migrator, ddl);
        run(&mut holder, "COMMIT");
        assert_eq!(waiter.lines(), ["UPDATE 1", "INSERT 0 1"]);
        value(&mut holder, &format!("SELECT max(began) > '{queued}' FROM entries")) == "t"
    };
    for ddl in [
        "COMMENT ON TABLE other IS 'new'",
        "BEGIN; LOCK TABLE other; COMMIT",
        "ALTER TABLE other ADD COLUMN more int",
        "CREATE INDEX ON other (id)",
        "CREATE TABLE third (id int PRIMARY KEY)",
        "TRUNCATE other",
        "BEGIN; GRANT SELECT ON entries TO PUBLIC; ROLLBACK",
    ] {
        assert!(!runs_again_after(ddl), "{ddl}");
    }
    assert!(runs_again_after("GRANT SELECT ON entries TO PUBLIC"));
}

#[test]
fn a_second_run_still_shares_the_rows_that_it_adds_to() {
    let cluster = start("--nodes 2");
    let [mut holder, mut migrator, mut waiter, mut sharer] =
        [0, 0, 1, 1].map(|node| connect(&cluster, node));
    run(&mut migrator, SCHEMA);
    let add_fee = "UPDATE hot SET n = n + 1 WHERE id = 2";
    run(&mut sharer, &format!("SET tidepool.increments = deferred; COMMIT; BEGIN; {add_fee}"));
    run(&mut holder, HOLD);
    let _crowd = crowd(&cluster, "hot");
    run(&mut waiter, "SET lock_timeout = '20s'");
    queue(&mut waiter, &format!("{ADD}; {add_fee}"), &mut migrator);
    run(&mut migrator, "GRANT SELECT ON hot TO PUBLIC");
    run(&mut holder, "COMMIT");
    assert_eq!(waiter.lines(), ["UPDATE 1", "INSERT 0 1", "UPDATE 1"]);
    run(&mut sharer, "COMMIT");
    assert_eq!(value(&mut sharer, "SELECT array_agg(n ORDER BY id) FROM hot"), "{1,2}");
}

#[test]
fn a_debit_that_runs_again_is_not_refused_for_its_own_first_run() {
    let cluster = start("--nodes 2");
    let [mut holder, mut migrator, mut first, mut second] =
        [0, 0, 1, 1].map(|node| connect(&cluster, node));
    run(&mut migrator, &format!("{SCHEMA}; ALTER TABLE hot ADD CHECK (n >= 0)"));
    for (amount, right, left) in [(10, "SELECT", "(180)"), (60, "INSERT", "(80)")] {
        run(&mut holder, &format!("UPDATE hot SET n = 100; COMMIT; {HOLD}"));
        let _crowd = crowd(&cluster, "hot");
        let debit = ADD.replace("+ 1", &format!("- {amount}"));
        queue(&mut first, &format!("BEGIN; {debit}"), &mut migrator);
        queue(&mut second, "UPDATE hot SET n = n * 2 WHERE id = 1 RETURNING n", &mut migrator);
        run(&mut migrator, &format!("GRANT {right} ON entries TO PUBLIC"));
        run(&mut holder, "COMMIT");
        assert_eq!(first.lines(), ["BEGIN", "UPDATE 1", "INSERT 0 1"]);
        run(&mut first, "COMMIT");
        assert_eq!(second.lines(), [left, "UPDATE 1"]);
    }
}

#[test]
fn a_read_keeps_its_answer_though_ddl_comes_during_a_later_wait() {
    let cluster = start("--nodes 1");
    let [mut holder, mut other, mut waiter] = [(); 3].map(|()| connect(&cluster, 0));
    let rates = "CREATE TABLE rates AS SELECT 1 AS rate;
        CREATE FUNCTION rate() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE rates); END'";
    run(&mut holder, &format!("{SCHEMA}; {rates}; INSERT INTO hot VALUES (3, 0)"));
    let double = "UPDATE hot SET n = n + 1 WHERE id = 2; UPDATE hot SET n = 2 * n WHERE id = 1";
    let rewrite = "BEGIN; ALTER TABLE rates ALTER rate TYPE bigint";
    for (hold, later, may_fail) in [
        (HOLD, format!("{double} RETURNING n; SELECT"), false),
        (HOLD, format!("{double} OR id < 0"), false),
        (rewrite, "UPDATE hot SET n = 2 * n + rate() WHERE id = 1".to_owned(), true),
    ] {
        run(&mut other, "UPDATE hot SET n = 0");
        run(&mut holder, hold);
        queue(&mut waiter, &format!("SELECT n FROM hot WHERE id = 3; {later}"), &mut other);
        run(
            &mut other,
            "UPDATE hot SET n = 7 WHERE id = 3; DROP TABLE other; CREATE TABLE other ()",
        );
        run(&mut holder, "COMMIT");
        let answers = waiter.lines();
        assert_eq!(answers[0], "(0)", "{later}");
        assert!(may_fail || !answers.concat().contains("ERROR"), "{later}: {answers:?}");
    }
}
