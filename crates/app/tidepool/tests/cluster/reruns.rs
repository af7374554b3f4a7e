//! A request that is run again unseen leaves nothing of its first run, and no handler hears of it.

use tidepool_testbed::{RawClient, eventually};

use crate::snapshots::{clients, run, value};
use crate::start;

/// What rebuilds `rates`, so that a statement which has waited for it finds its snapshot too old.
const REBUILDS: [(&str, &str); 2] = [
    ("TABLE", "ALTER TABLE rates ALTER percent TYPE int USING percent + 0"),
    ("MATERIALIZED VIEW", "REFRESH MATERIALIZED VIEW rates"),
];

/// Sends `sql`, and has `other` commit once that waits for it.
fn answer_after_waiting(client: &mut RawClient, sql: &str, other: &mut RawClient) -> Vec<String> {
    let is_blocked =
        format!("SELECT pg_backend_pid() = ANY (pg_blocking_pids({}))", client.process_id());
    client.query(sql).send();
    eventually("it waits", || value(other, &is_blocked) == "t");
    run(other, "COMMIT");
    client.lines()
}

#[test]
fn a_second_run_in_midway_does_not_see_what_the_first_has_spilled() {
    let cluster = start("--nodes 3");
    let [mut batch, mut other, _] = clients(&cluster);
    run(&mut batch, "SET tidepool.transaction_memory = '64kB'");
    for (kind, rebuild) in REBUILDS {
        for savepoint in ["", "; SAVEPOINT s; UPDATE accounts SET balance = 100 WHERE id = 2"] {
            run(
                &mut batch,
                &format!(
                    "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE INDEX ON accounts (balance);
                     INSERT INTO accounts SELECT n, 100 FROM generate_series(1, 2000) n;
                     CREATE {kind} rates AS SELECT 1 percent;
                     CREATE OR REPLACE FUNCTION rate() RETURNS int STABLE LANGUAGE plpgsql AS
                       'BEGIN RETURN (SELECT percent FROM rates); END';
                     CREATE OR REPLACE FUNCTION month_end() RETURNS int LANGUAGE plpgsql AS
                       'BEGIN UPDATE accounts SET balance = balance + 1; RETURN rate(); END'"
                ),
            );
            run(&mut other, &format!("BEGIN; {rebuild}"));
            run(
                &mut batch,
                &format!("BEGIN; UPDATE accounts SET balance = 100 WHERE id = 1{savepoint}"),
            );
            let answer = answer_after_waiting(&mut batch, "SELECT month_end()", &mut other);
            assert_eq!(answer, ["(1)", "SELECT 1"]);
            let balances = "SELECT balance, count(*) FROM accounts GROUP BY 1";
            assert_eq!(run(&mut batch, balances), ["(101, 2000)", "SELECT 1"]);
            let mut expected = "(101, 2000)";
            if !savepoint.is_empty() {
                run(&mut batch, "ROLLBACK TO s");
                expected = "(100, 2000)";
            }
            run(&mut batch, "COMMIT");
            assert_eq!(run(&mut other, balances), [expected, "SELECT 1"]);
            assert_eq!(value(&mut other, "SELECT tidepool_check_table('accounts')"), "NULL");
            run(&mut batch, &format!("DROP TABLE accounts; DROP {kind} rates"));
        }
    }
}

#[test]
fn no_handler_catches_a_table_that_was_rebuilt() {
    let cluster = start("--nodes 3");
    let [mut teller, mut other, _] = clients(&cluster);
    run(
        &mut teller,
        "CREATE TABLE accounts AS SELECT 100 balance;
         CREATE FUNCTION rate() RETURNS int STABLE LANGUAGE plpgsql AS
           'BEGIN RETURN (SELECT percent FROM rates); EXCEPTION WHEN others THEN RETURN 0; END'",
    );
    let credit = "UPDATE accounts SET balance = 100 + rate() RETURNING balance";
    for (kind, rebuild) in REBUILDS {
        run(&mut teller, &format!("CREATE {kind} rates AS SELECT 5 percent"));
        run(&mut other, &format!("BEGIN; {rebuild}"));
        assert_eq!(answer_after_waiting(&mut teller, credit, &mut other), ["(105)", "UPDATE 1"]);
        run(&mut teller, &format!("DROP {kind} rates; CREATE {kind} rates AS SELECT 5 percent"));

        // With a cursor open it can't run again, so the client hears.
        run(&mut other, &format!("BEGIN; {rebuild}"));
        run(&mut teller, "BEGIN; DECLARE c CURSOR FOR SELECT 1");
        assert_eq!(answer_after_waiting(&mut teller, credit, &mut other), ["ERROR 40001"]);
        run(&mut teller, &format!("ROLLBACK; DROP {kind} rates"));
    }
}

#[test]
fn no_handler_catches_a_deadlock_that_only_our_ddl_has_made() {
    let cluster = start("--nodes 3");
    let [mut reader, mut builder, mut watcher] = clients(&cluster);
    run(
        &mut reader,
        "CREATE TABLE accounts AS SELECT 100 balance; CREATE TABLE rates AS SELECT 5 percent;
         CREATE FUNCTION rate() RETURNS int LANGUAGE plpgsql AS
           'BEGIN RETURN (SELECT percent FROM rates); EXCEPTION WHEN others THEN RETURN 0; END'",
    );
    let gated = "SELECT balance + rate() FROM accounts WHERE pg_advisory_xact_lock(1)::text = ''";
    let locking = "BEGIN; LOCK rates; LOCK accounts";
    // The reader is the victim unless the search for deadlocks comes between those two locks.
    eventually("the reader steps back", || {
        run(&mut watcher, "SELECT pg_advisory_lock(1)");
        for (client, sql) in [(&mut reader, gated), (&mut builder, locking)] {
            let is_blocked = format!("SELECT pg_blocking_pids({}) <> '{{}}'", client.process_id());
            client.query(sql).send();
            eventually("it waits", || value(&mut watcher, &is_blocked) == "t");
        }
        run(&mut watcher, "SELECT pg_advisory_unlock(1)");
        let has_locked = builder.lines() == ["BEGIN", "LOCK TABLE", "LOCK TABLE"];
        run(&mut builder, "ROLLBACK");
        assert_eq!(reader.lines(), ["(105)", "SELECT 1"]);
        has_locked
    });
}

#[test]
fn no_handler_catches_a_row_that_got_another_key() {
    let cluster = start("--nodes 3");
    let [mut teller, mut other, _] = clients(&cluster);
    run(
        &mut teller,
        "CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, balance int);
         INSERT INTO accounts VALUES (1, 'ann', 100);
         CREATE FUNCTION pay() RETURNS bool LANGUAGE plpgsql AS $$BEGIN
           UPDATE accounts SET balance = balance + 5 WHERE name = 'ann'; RETURN true;
           EXCEPTION WHEN others THEN RETURN false; END$$",
    );
    run(&mut other, "BEGIN; UPDATE accounts SET id = 2");
    assert_eq!(answer_after_waiting(&mut teller, "SELECT pay()", &mut other), ["(t)", "SELECT 1"]);
    assert_eq!(value(&mut teller, "SELECT balance FROM accounts"), "105");
}

/// PostgreSQL raises 40001 here only under REPEATABLE READ.
#[test]
fn no_handler_catches_a_doubt_about_which_row_has_a_key() {
    let cluster = start("--nodes 3");
    let [mut teller, mut other, _] = clients(&cluster);
    run(
        &mut teller,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
         CREATE TABLE entries (account int REFERENCES accounts);
         CREATE FUNCTION try(deed text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
           EXECUTE deed; RETURN true; EXCEPTION WHEN others THEN RETURN false; END$$",
    );
    // The other row's deletion might hide one of this row.
    let there_and_back = "BEGIN; UPDATE accounts SET id = 2;
        INSERT INTO accounts VALUES (1, 0); DELETE FROM accounts WHERE id = 1; UPDATE accounts SET id = 1";
    let pay = "SELECT try('UPDATE accounts SET balance = balance + 5 WHERE id = 1')";
    for sql in [pay, "SELECT try('INSERT INTO entries VALUES (1)')"] {
        run(&mut other, there_and_back);
        assert_eq!(answer_after_waiting(&mut teller, sql, &mut other), ["ERROR 40001"], "{sql}");
    }
    run(&mut other, "BEGIN; UPDATE accounts SET balance = 0");
    run(&mut teller, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    assert_eq!(answer_after_waiting(&mut teller, pay, &mut other), ["(f)", "SELECT 1"]);
}

#[test]
fn a_request_does_not_run_again_if_an_earlier_statement_would_read_anew() {
    let cluster = start("--nodes 3");
    let [mut teller, mut other, _] = clients(&cluster);
    run(
        &mut teller,
        "CREATE TABLE accounts AS SELECT 100 balance; CREATE TABLE rates AS SELECT 5 percent;
         CREATE FUNCTION rate() RETURNS int STABLE LANGUAGE plpgsql AS
           'BEGIN RETURN (SELECT percent FROM rates); END'",
    );
    run(&mut other, &format!("BEGIN; UPDATE accounts SET balance = 200; {}", REBUILDS[0].1));
    let is_blocked = format!("SELECT pg_blocking_pids({}) <> '{{}}'", teller.process_id());
    teller.query("SELECT balance FROM accounts; UPDATE accounts SET balance = rate()").send();
    eventually("it waits", || value(&mut other, &is_blocked) == "t");
    // A shorter wait counts as none.
    run(&mut other, "SELECT pg_sleep(0.1); COMMIT");
    assert_eq!(teller.lines(), ["(100)", "SELECT 1", "ERROR 40001"]);
    assert_eq!(value(&mut teller, "SELECT balance FROM accounts"), "200");
}

#[test]
fn a_second_run_does_not_show_the_advisory_lock_of_the_first() {
    let cluster = start("--nodes 3");
    let [mut teller, mut other, _] = clients(&cluster);
    run(
        &mut teller,
        "CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, balance int);
         INSERT INTO accounts VALUES (1, 'ann', 100); CREATE TABLE rates AS SELECT 5 percent;
         CREATE FUNCTION rate() RETURNS int STABLE LANGUAGE plpgsql AS
           'BEGIN RETURN (SELECT percent FROM rates); END';
         CREATE FUNCTION pay() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
           PERFORM pg_advisory_xact_lock(id) FROM accounts;
           UPDATE accounts SET balance = rate() WHERE name = 'ann';
         END $$",
    );
    run(&mut other, &format!("BEGIN; UPDATE accounts SET id = 2; {}", REBUILDS[0].1));
    let answer = answer_after_waiting(&mut teller, "BEGIN; SELECT pay()", &mut other);
    assert_eq!(answer.last().unwrap(), "SELECT 1");
    assert_eq!(value(&mut teller, "SELECT balance FROM accounts"), "5");
    let shown = "SELECT array_agg(objid) FROM pg_locks WHERE locktype = 'advisory'";
    assert_eq!(value(&mut other, shown), "{2}");
}
