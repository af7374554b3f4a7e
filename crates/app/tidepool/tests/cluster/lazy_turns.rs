//! A lazy increment is a mutex for all that is inside the database, or its transaction gets 40001.

use tidepool_testbed::{Cluster, RawClient};

use crate::ddl_beside_queues::{connect, queue};
use crate::snapshots::{run, value};

const MUTEX: &str = "UPDATE branches SET postings = postings + 1 WHERE id = 1";
const SCHEMA: &str = "
    CREATE TABLE branches (id int PRIMARY KEY, postings int); INSERT INTO branches VALUES (1, 0), (2, 0);
    CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0)); INSERT INTO accounts VALUES (1, 100);
    CREATE TABLE events (kind text PRIMARY KEY);
    CREATE TABLE entries (id serial PRIMARY KEY); CREATE TABLE failures (id serial PRIMARY KEY);
    CREATE FUNCTION fee() RETURNS int RETURN 1";

struct Pair {
    _cluster: Cluster,
    holder: RawClient,
    booker: RawClient,
    watcher: RawClient,
}

impl Pair {
    fn start() -> Pair {
        let cluster = crate::start("--nodes 2");
        let [mut holder, mut booker, watcher] = [0, 1, 0].map(|node| connect(&cluster, node));
        run(&mut holder, SCHEMA);
        for client in [&mut holder, &mut booker] {
            run(client, "SET tidepool.increments = lazy");
        }
        Pair { _cluster: cluster, holder, booker, watcher }
    }

    fn book(&mut self) {
        for client in [&mut self.holder, &mut self.booker] {
            run(client, "BEGIN");
            run(client, MUTEX);
        }
    }

    /// The answer to a statement that must wait for its turn, while the holder does its work and commits.
    fn answer_after(&mut self, statement: &str, of_holder: &str) -> Vec<String> {
        queue(&mut self.booker, statement, &mut self.watcher);
        run(&mut self.holder, &format!("{of_holder}; COMMIT"));
        self.booker.lines()
    }
}

#[test]
fn a_booking_is_not_committed_to_another_row_under_its_key() {
    let mut pair = Pair::start();
    let changes = [
        "DELETE FROM branches WHERE id = 1; INSERT INTO branches VALUES (1, 0)",
        "UPDATE branches SET id = (SELECT max(id) + 1 FROM branches) WHERE id = 1; INSERT INTO branches VALUES (1, 0)",
    ];
    for change in changes {
        for turn in ["COMMIT", "SELECT FROM branches WHERE id = 1", "TABLE accounts"] {
            pair.book();
            run(&mut pair.holder, &format!("{change}; COMMIT"));
            assert_eq!(pair.booker.query(turn).lines().last().unwrap(), "ERROR 40001", "{turn}");
            run(&mut pair.booker, "ROLLBACK");
            assert_eq!(value(&mut pair.holder, "SELECT postings FROM branches WHERE id = 1"), "0");
        }
    }
    // Nor does a deletion that was undone, or that of another row, cost it anything.
    pair.book();
    let changes =
        "SAVEPOINT s; DELETE FROM branches; ROLLBACK TO s; DELETE FROM branches WHERE id = 2";
    run(&mut pair.holder, &format!("{changes}; COMMIT"));
    assert_eq!(run(&mut pair.booker, "COMMIT"), ["COMMIT"]);
}

#[test]
fn an_insert_that_looks_for_another_key_takes_its_turn_first() {
    let mut pair = Pair::start();
    let record = |kind, other| {
        format!(
            "INSERT INTO events SELECT '{kind}' WHERE NOT EXISTS (SELECT FROM events WHERE kind = '{other}')"
        )
    };
    pair.book();
    let answer = pair.answer_after(&record("paid", "cancelled"), &record("cancelled", "paid"));
    assert_eq!(answer, ["INSERT 0 0"]);
}

#[test]
fn no_answer_comes_early_under_a_savepoint() {
    let mut pair = Pair::start();
    let debit = "UPDATE accounts SET balance = balance - 100 WHERE id = 1";
    for (statement, refusal) in
        [(debit, "ERROR 23514"), ("INSERT INTO events VALUES ('')", "ERROR 23505")]
    {
        pair.book();
        run(&mut pair.booker, "SAVEPOINT s");
        assert_eq!(pair.answer_after(statement, statement), [refusal]);
        run(&mut pair.booker, "ROLLBACK");
    }
}

#[test]
fn nothing_stands_that_went_by_definitions_from_before_its_turn() {
    let mut pair = Pair::start();
    pair.book();
    run(&mut pair.booker, "INSERT INTO accounts VALUES (2, fee())");
    run(&mut pair.holder, "CREATE OR REPLACE FUNCTION fee() RETURNS int RETURN 2; COMMIT");
    assert_eq!(pair.booker.query("COMMIT").lines(), ["ERROR 40001"]);

    pair.book();
    let of_holder = "CREATE SCHEMA days CREATE TABLE today (id int)";
    let answer = pair.answer_after("INSERT INTO days.today VALUES (1)", of_holder);
    assert_eq!(answer, ["ERROR 40001"]);
    run(&mut pair.booker, "ROLLBACK");

    run(&mut pair.booker, "TABLE events");
    pair.book();
    run(&mut pair.booker, "INSERT INTO accounts VALUES (2, fee())");
    run(
        &mut pair.holder,
        "ALTER TABLE events ADD note text; CREATE SCHEMA other CREATE TABLE accounts (); COMMIT",
    );
    assert_eq!(run(&mut pair.booker, "COMMIT"), ["COMMIT"]);

    pair.book();
    run(&mut pair.booker, "INSERT INTO accounts VALUES (3, 0)");
    run(&mut pair.watcher, "ANALYZE branches, accounts");
    run(&mut pair.holder, "COMMIT");
    assert_eq!(run(&mut pair.booker, "COMMIT"), ["COMMIT"]);
}

#[test]
fn a_draw_that_times_out_leaves_no_rank_behind() {
    const ENTER: &str = "INSERT INTO entries DEFAULT VALUES";
    let Pair { mut holder, mut booker, _cluster, .. } = Pair::start();
    // Those that go straight from their draw to their commit teach the next to share the row.
    for _ in 0..10 {
        for statement in ["BEGIN", "SELECT 1", "SAVEPOINT s", MUTEX, ENTER, "COMMIT"] {
            run(&mut booker, statement);
        }
    }
    run(&mut holder, &format!("BEGIN; {MUTEX}"));
    run(&mut booker, "SET lock_timeout = 200");
    run(&mut booker, "BEGIN");
    run(&mut booker, "SELECT 1");
    for _ in 0..2 {
        run(&mut booker, "SAVEPOINT s");
        let answer = booker.query(MUTEX).lines();
        let answer = if answer == ["UPDATE 1"] { booker.query(ENTER).lines() } else { answer };
        assert_eq!(answer, ["ERROR 55P03"]);
        run(&mut booker, "ROLLBACK TO s");
        run(&mut booker, "INSERT INTO failures DEFAULT VALUES");
    }
    assert_eq!(run(&mut booker, "COMMIT"), ["COMMIT"]);
}

#[test]
fn the_time_of_a_statement_waits_for_its_turn_where_no_second_run_can() {
    let mut pair = Pair::start();
    let function = "CREATE FUNCTION began() RETURNS timestamptz LANGUAGE plpgsql
        AS 'BEGIN RETURN statement_timestamp(); END'";
    run(&mut pair.holder, function);
    run(&mut pair.booker, "CREATE TEMP TABLE scratch (id int)");
    for time in ["statement_timestamp()", "began()"] {
        pair.book();
        queue(&mut pair.booker, &format!("SELECT extract(epoch FROM {time})"), &mut pair.watcher);
        let held = value(&mut pair.holder, "SELECT extract(epoch FROM clock_timestamp())");
        run(&mut pair.holder, "COMMIT");
        assert!(pair.booker.lines()[0] >= format!("({held})"));
        assert_eq!(run(&mut pair.booker, "COMMIT"), ["COMMIT"]);
    }
}

#[test]
fn a_deadlock_through_an_advisory_lock_keeps_its_name() {
    const ADVISORY: &str = "SELECT FROM pg_advisory_xact_lock(1)";
    let Pair { mut holder, mut booker, mut watcher, _cluster } = Pair::start();
    run(&mut holder, &format!("BEGIN; {MUTEX}"));
    run(&mut booker, &format!("BEGIN; {ADVISORY}"));
    run(&mut booker, MUTEX);
    queue(&mut booker, "COMMIT", &mut watcher);
    let answers = [holder.query(ADVISORY).lines(), booker.lines()].concat();
    assert!(answers.contains(&"ERROR 40P01".to_owned()), "{answers:?}");
}

#[test]
fn a_parent_is_locked_only_with_its_childs_turn() {
    const CHILD: &str = "INSERT INTO notes VALUES (1, 1)";
    let Pair { mut holder, mut booker, mut watcher, _cluster } = Pair::start();
    run(&mut holder, "CREATE TABLE notes (id int PRIMARY KEY, account int REFERENCES accounts)");
    for statements in [vec![MUTEX, CHILD], vec![&format!("{MUTEX}; {CHILD}")]] {
        let mut book = |holder: &mut RawClient| {
            run(holder, &format!("BEGIN; {MUTEX}"));
            run(&mut booker, "BEGIN; SELECT 1");
            statements.iter().for_each(|it| _ = run(&mut booker, it));
        };
        book(&mut holder);
        assert_eq!(value(&mut holder, "SELECT id FROM accounts FOR UPDATE NOWAIT"), "1");
        run(&mut holder, "DELETE FROM accounts; COMMIT");
        assert_eq!(booker.query("COMMIT").lines(), ["ERROR 40001"]);
        run(&mut holder, "INSERT INTO accounts VALUES (1, 100)");
    }
    for client in [&mut holder, &mut booker] {
        run(client, &format!("BEGIN; {MUTEX}"));
    }
    run(&mut booker, CHILD);
    run(&mut holder, "COMMIT");
    run(&mut booker, "TABLE events");
    assert_eq!(watcher.query("SELECT FROM accounts FOR UPDATE NOWAIT").lines(), ["ERROR 55P03"]);
}

#[test]
fn an_increment_that_no_longer_fits_keeps_its_place() {
    let Pair { mut holder, mut booker, mut watcher, _cluster: cluster } = Pair::start();
    let mut payer = connect(&cluster, 1);
    let debits = [
        ("SET balance = greatest(balance - 70, 0) WHERE id = 1", "500"),
        ("SET balance = balance - 70 WHERE id = 1 AND balance >= 70", "540"),
    ];
    for setting in ["committing", "lazy"] {
        for client in [&mut holder, &mut booker, &mut payer] {
            run(client, &format!("SET tidepool.increments = {setting}"));
        }
        for opening in ["SELECT 1", "BEGIN", "BEGIN; TABLE events"] {
            for (debit, balance) in debits {
                run(&mut holder, "UPDATE accounts SET balance = 100");
                run(&mut holder, "BEGIN; UPDATE accounts SET balance = balance - 60 WHERE id = 1");
                run(&mut booker, opening);
                queue(&mut booker, &format!("UPDATE accounts {debit}"), &mut watcher);
                let credit = "UPDATE accounts SET balance = balance + 500 WHERE id = 1";
                queue(&mut payer, credit, &mut watcher);
                run(&mut holder, "COMMIT");
                assert!(booker.lines()[0].starts_with("UPDATE"));
                run(&mut booker, "COMMIT");
                assert_eq!(payer.lines(), ["UPDATE 1"]);
                let found = value(&mut holder, "SELECT balance FROM accounts");
                assert_eq!(found, balance, "{setting}, {opening}, {debit}");
            }
        }
    }
}
