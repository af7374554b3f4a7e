//! A transfer that meets a missing row, fails or rolls back excludes no one from the rows that it adds to.

use std::time::Duration;

use tidepool_testbed::{Cluster, RawClient, eventually};

use crate::snapshots::{clients, run, value};
use crate::start;

const BANK: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0));
    CREATE TABLE notes (id int PRIMARY KEY, account int REFERENCES accounts);
    CREATE TABLE entries (id bigserial PRIMARY KEY);
    CREATE TABLE capped (id int PRIMARY KEY, n int NOT NULL);
    INSERT INTO accounts VALUES (1, 0), (2, 10);
    INSERT INTO notes VALUES (1, 1);
    INSERT INTO capped VALUES (1, 7)";
const CREDIT: &str = "UPDATE accounts SET n = n + 1 WHERE id = 1";
const MISSING: &str = "UPDATE accounts SET n = n + 1 WHERE id = 9";
const DRAW: &str = "INSERT INTO entries DEFAULT VALUES";

/// Each with its answer.
const MISHAPS: [(&str, &str); 6] = [
    (MISSING, "UPDATE 0"),
    ("UPDATE accounts SET n = n - 500 WHERE id = 2", "ERROR 23514"),
    ("INSERT INTO notes VALUES (1, 1)", "ERROR 23505"),
    ("INSERT INTO notes VALUES (2, 9)", "ERROR 23503"),
    ("SELECT 1 / 0", "ERROR 22012"),
    ("ROLLBACK", "ROLLBACK"),
];

fn bank() -> Cluster {
    let cluster = start("--nodes 3 --threads 1");
    cluster.connect(0).batch_execute(BANK).unwrap();
    cluster
}

/// The statements are one transaction. Returns their answers.
fn transfer(client: &mut RawClient, statements: &[&str]) -> Vec<String> {
    statements.iter().for_each(|statement| _ = client.extended(statement));
    let is_silent = client.sync().send().is_silent_for(Duration::from_secs(20));
    assert!(!is_silent, "{statements:?} waits");
    client.lines()
}

fn send_and_wait(client: &mut RawClient, statements: &[&str], watcher: &mut RawClient) {
    statements.iter().for_each(|statement| _ = client.extended(statement));
    let waits = format!("SELECT pg_blocking_pids({}) <> '{{}}'", client.process_id());
    client.sync().send();
    eventually("it waits", || value(watcher, &waits) == "t");
}

/// An open sharer stands for a crowd: whoever wants one of its rows alone waits for good.
fn share_both_accounts(client: &mut RawClient) {
    run(client, "BEGIN; SET LOCAL tidepool.increments = deferred");
    run(client, CREDIT);
    run(client, "UPDATE accounts SET n = n + 1 WHERE id = 2");
}

#[test]
fn a_transfer_with_a_mishap_still_shares_its_rows() {
    let cluster = bank();
    let [mut sharer, mut payer, _] = clients(&cluster);
    for (mishap, _) in MISHAPS {
        transfer(&mut payer, &[mishap]);
    }
    share_both_accounts(&mut sharer);
    for (mishap, answer) in MISHAPS {
        let answers = transfer(&mut payer, &[CREDIT, mishap]);
        assert_eq!(answers[0], "UPDATE 1");
        assert!(answers.last().unwrap().starts_with(answer), "{mishap}: {answers:?}");
    }
    let unfunded = "UPDATE accounts SET n = n - 500 WHERE id = 2 AND n >= 500";
    assert_eq!(transfer(&mut payer, &[unfunded, CREDIT]), ["UPDATE 0", "UPDATE 1"]);
    run(&mut sharer, "COMMIT");
    assert_eq!(
        value(&mut payer, "SELECT string_agg(n::text, ' ' ORDER BY id) FROM accounts"),
        "3 11"
    );
}

#[test]
fn the_misses_of_some_leave_the_others_guessing() {
    let cluster = bank();
    let [mut sharer, mut payer, _] = clients(&cluster);
    // No second guess helps this one: its statement needs the time at which it began.
    let late = "SELECT statement_timestamp() IS NULL";
    for _ in 0..20 {
        for statements in [&[CREDIT][..], &[CREDIT, late], &[CREDIT, late]] {
            transfer(&mut payer, statements);
        }
    }
    share_both_accounts(&mut sharer);
    for _ in 0..20 {
        assert_eq!(transfer(&mut payer, &[CREDIT, "SELECT"]).last().unwrap(), "SELECT 1");
    }
}

#[test]
fn a_mishap_costs_neither_its_own_rank_nor_the_next() {
    let cluster = bank();
    let [mut payer, ..] = clients(&cluster);
    (0..20).for_each(|_| _ = transfer(&mut payer, &[CREDIT, DRAW]));
    let ranked_draws = || cluster.metric("tidepool_ranked_draws_total");
    for (mishap, answer) in MISHAPS {
        let answers = transfer(&mut payer, &[CREDIT, DRAW, mishap]);
        assert!(answers.last().unwrap().starts_with(answer), "{mishap}: {answers:?}");
    }
    let before = ranked_draws();
    for _ in 0..20 {
        assert_eq!(transfer(&mut payer, &[CREDIT, MISSING, DRAW])[1], "UPDATE 0");
    }
    assert!(ranked_draws() >= before + 20.0);
}

#[test]
fn a_second_guess_waits_for_the_holder_of_an_earlier_row_and_sees_its_work() {
    let cluster = bank();
    let [mut holder, mut payer, _] = clients(&cluster);
    for (mishap, cure, answer) in [
        (MISSING, "INSERT INTO accounts VALUES (9, 0)", "UPDATE 1"),
        (MISHAPS[1].0, "UPDATE accounts SET n = 500 WHERE id = 2", "UPDATE 1"),
        (MISHAPS[2].0, "DELETE FROM notes", "INSERT 0 1"),
        ("INSERT INTO notes VALUES (2, 8)", "INSERT INTO accounts VALUES (8, 0)", "INSERT 0 1"),
    ] {
        run(&mut holder, "BEGIN; SELECT FROM accounts WHERE id = 1 FOR NO KEY UPDATE");
        payer.extended(CREDIT).extended(mishap).sync().send();
        assert!(payer.is_silent_for(Duration::from_millis(100)), "{mishap}");
        run(&mut holder, &format!("{cure}; COMMIT"));
        assert_eq!(payer.lines(), ["UPDATE 1", answer]);
    }
}

#[test]
fn a_debit_waits_for_whoever_could_fund_it() {
    let cluster = bank();
    let [mut holder, mut payer, _] = clients(&cluster);
    let credit = "UPDATE accounts SET n = n + 500 WHERE id = 2";
    let deferred = format!("SET LOCAL tidepool.increments = deferred; {credit}");
    for funding in [credit, &deferred, "UPDATE accounts SET n = 510 WHERE id = 2"] {
        for statements in [&[MISHAPS[1].0][..], &[CREDIT, MISHAPS[1].0]] {
            run(&mut holder, &format!("BEGIN; {funding}"));
            send_and_wait(&mut payer, statements, &mut holder);
            run(&mut holder, "COMMIT");
            assert_eq!(payer.lines().pop().unwrap(), "UPDATE 1", "{funding}");
        }
    }
}

#[test]
fn a_row_that_was_missing_before_a_wait_is_not_found_after_it() {
    let cluster = bank();
    let [mut holder, mut payer, _] = clients(&cluster);
    let (row, table) = ("SELECT FROM capped FOR UPDATE", "LOCK capped");
    for (hold, waiting) in [
        (row, "UPDATE capped SET n = n + 1 WHERE id = 1"),
        (row, "UPDATE capped SET n = 2 * n WHERE id = 1"),
        (row, "UPDATE capped SET n = n + 1"),
        (table, "UPDATE capped SET n = n + 1 WHERE id = 1"),
        (table, "UPDATE capped SET n = n + 1"),
    ] {
        run(&mut holder, "DELETE FROM accounts WHERE id = 9");
        run(&mut holder, &format!("BEGIN; {hold}"));
        send_and_wait(&mut payer, &[CREDIT, MISSING, waiting], &mut holder);
        run(&mut holder, "INSERT INTO accounts VALUES (9, 0); COMMIT");
        assert_eq!(payer.lines(), ["UPDATE 1", "UPDATE 0", "UPDATE 1"], "{hold}; {waiting}");
    }
}

#[test]
fn a_duplicate_does_not_wait_for_the_table_of_a_later_statement() {
    let cluster = bank();
    let [mut holder, mut payer, _] = clients(&cluster);
    run(&mut holder, "BEGIN; LOCK entries IN EXCLUSIVE MODE");
    assert_eq!(transfer(&mut payer, &[MISHAPS[2].0, DRAW]), ["ERROR 23505"]);
}

#[test]
fn a_row_that_was_only_seen_is_locked_before_it_is_written() {
    let cluster = bank();
    let [mut holder, mut payer, _] = clients(&cluster);
    // The increment is that of the first branch, whose guard fails.
    let wrap = "UPDATE capped SET n = CASE WHEN n < 5 THEN n + 1 ELSE n - 5 END WHERE id = 1";
    assert_eq!(transfer(&mut payer, &[CREDIT, wrap]), ["UPDATE 1", "UPDATE 1"]);
    assert_eq!(value(&mut holder, "SELECT n FROM capped"), "2");
}
