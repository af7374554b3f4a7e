//! A statement has the same outcome on both sides of each size at which it changes its way.

use std::io::Write;
use std::thread;

use tidepool_testbed::{eventually, rows, sqlstate};

use crate::start;

const WAITING: &str = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";

#[test]
fn a_statement_may_not_take_away_the_parents_of_its_own_rows() {
    let cluster = start("--nodes 1 --threads 2");
    let client = &mut cluster.connect(0);
    let close_and_charge = "WITH closed AS (DELETE FROM accounts WHERE id = 1) INSERT INTO fees SELECT id FROM accounts";
    let put_back = "WITH gone AS (DELETE FROM accounts RETURNING id),
                    back AS (INSERT INTO accounts SELECT id FROM gone ORDER BY id RETURNING id)
                    INSERT INTO fees SELECT min(id) FROM back";
    let renumber = "UPDATE accounts SET account = CASE WHEN id = 1 THEN last WHEN id < last THEN id - 1 END,
                    id = CASE id WHEN last THEN -1 ELSE id END FROM (SELECT max(id) FROM accounts) it (last)";
    for (child, action, statement, state) in [
        ("fees", "DELETE CASCADE", close_and_charge, "23503"),
        ("fees", "DELETE SET NULL", close_and_charge, "23503"),
        ("fees", "DELETE RESTRICT", put_back, "23503"),
        ("accounts", "UPDATE SET NULL", renumber, "23503"),
    ] {
        for count in [10, 4200] {
            let schema = format!(
                "BEGIN; CREATE TABLE accounts (id int PRIMARY KEY, account int); CREATE TABLE fees (account int);
                 CREATE INDEX ON {child} (account); ALTER TABLE {child} ADD FOREIGN KEY (account) REFERENCES accounts ON {action};
                 INSERT INTO accounts SELECT generate_series(1, {count})"
            );
            rows(client, &schema);
            assert_eq!(sqlstate(client, statement), state, "ON {action} with {count} rows");
            rows(client, "ROLLBACK");
        }
    }
}

/// The rows are wide, so that few of their locks are more than a transaction keeps in memory.
#[test]
fn a_batch_locks_just_its_parents_however_many_they_are() {
    let cluster = start("--nodes 3 --threads 1");
    let [batch, clerk] = &mut [0, 1].map(|node| cluster.connect(node));
    rows(
        batch,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text); CREATE TABLE postings (account int REFERENCES accounts);
         INSERT INTO accounts SELECT id, 0, repeat('x', 3000) FROM generate_series(0, 15000) id",
    );
    rows(batch, "SET tidepool.transaction_memory = '1MB'");
    rows(batch, "BEGIN; INSERT INTO postings SELECT id FROM accounts WHERE id > 0 ORDER BY id");
    for has_lost_a_node in [false, true] {
        if has_lost_a_node {
            cluster.kill("node2");
        }
        rows(clerk, "UPDATE accounts SET balance = balance + 1 WHERE id < 200");
        assert_eq!(sqlstate(clerk, "SELECT FROM accounts WHERE id = 7 FOR UPDATE NOWAIT"), "55P03");
        let free = "SELECT id FROM accounts WHERE id < 200 FOR UPDATE SKIP LOCKED";
        assert_eq!(rows(clerk, free), ["0"]);
    }
    rows(clerk, "DELETE FROM accounts WHERE id = 0");
    thread::scope(|scope| {
        let closing = scope.spawn(|| sqlstate(clerk, "DELETE FROM accounts WHERE id = 7"));
        let watcher = &mut cluster.connect(1);
        eventually("the clerk waits", || rows(watcher, WAITING) == ["1"]);
        rows(batch, "COMMIT");
        assert_eq!(closing.join().unwrap(), "23503");
    });
}

#[test]
fn a_write_that_waits_holds_no_later_row() {
    let cluster = start("--nodes 3 --threads 1");
    let [batch, payment, watcher] = &mut [0, 1, 2].map(|node| cluster.connect(node));
    rows(
        batch,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
         INSERT INTO accounts SELECT id, 0, repeat('x', 500) FROM generate_series(1, 10000) id",
    );
    let free =
        "SELECT count(*) FROM (SELECT FROM accounts WHERE id > 3000 FOR UPDATE SKIP LOCKED) it";
    for statement in ["UPDATE accounts SET balance = 1", "DELETE FROM accounts"] {
        rows(payment, "BEGIN; SELECT FROM accounts WHERE id = 3000 FOR UPDATE");
        let found = thread::scope(|scope| {
            scope.spawn(|| rows(batch, statement));
            // Any request for a lock shows as a wait if it is slow, long before the workers have come to that row.
            let blocked = format!("{WAITING} AND pg_blocking_pids(pid) <> '{{}}'");
            eventually("the leader itself waits", || rows(watcher, &blocked) == ["1"]);
            rows(payment, &format!("{free}; ROLLBACK"))
        });
        assert_eq!(found, ["7000"], "{statement}");
    }
}

#[test]
fn a_long_copy_does_what_a_short_one_would() {
    let cluster = start("--nodes 1 --threads 2");
    let client = &mut cluster.connect(0);
    let beside_a_cursor =
        "CREATE TABLE early (id int, reversal int, memo text); DECLARE old CURSOR FOR TABLE early";
    let with_later_parents = "
        CREATE FUNCTION is_fit(text) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END';
        CREATE TABLE entries (id int PRIMARY KEY, reversal int REFERENCES entries, memo text CHECK (is_fit(memo)))
        PARTITION BY RANGE (id); CREATE TABLE early PARTITION OF entries DEFAULT";
    let outcomes = [beside_a_cursor, with_later_parents].map(|setup| {
        rows(client, &format!("BEGIN; {setup}"));
        let mut writer = client.copy_in("COPY early FROM STDIN").unwrap();
        (1..=500).for_each(|id| _ = writeln!(writer, "{id}\t500\t{id:010000}"));
        let outcome = writer.finish().map_err(|error| error.code().cloned());
        rows(client, "ROLLBACK");
        outcome
    });
    assert_eq!(outcomes, [Ok(500), Ok(500)]);
}

#[test]
fn the_first_row_at_fault_gives_the_error() {
    let cluster = start("--nodes 1 --threads 2");
    let client = &mut cluster.connect(0);
    rows(client, "CREATE TABLE fees (id int PRIMARY KEY, share int CHECK (share <> 7))");
    for last in [4, 100, 257, 258, 3000] {
        let insert =
            |row| format!("INSERT INTO fees SELECT {row} FROM generate_series({last}, 0, -1) n");
        assert_eq!(sqlstate(client, &insert("greatest(n, 2), 1 / n")), "23505", "{last}");
        assert_eq!(sqlstate(client, &insert("n, 7 / n")), "23514", "{last}");
        assert_eq!(sqlstate(client, &insert("n, 1 / n")), "22012", "{last}");
    }
    assert_eq!(rows(client, "SELECT count(*) FROM fees"), ["0"]);
}

/// Its changes would depend on whether its rows are fetched.
#[test]
fn a_cursor_may_not_write() {
    let cluster = start("--nodes 1");
    let declare = "BEGIN; CREATE TABLE fees (id int);
                   DECLARE gone CURSOR FOR WITH it AS (DELETE FROM fees RETURNING id) TABLE it";
    assert_eq!(sqlstate(&mut cluster.connect(0), declare), "0A000");
}
