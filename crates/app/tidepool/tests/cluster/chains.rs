//! Hot rows that are passed on before their writers commit. No client may be able to tell.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidepool_testbed::{PASSWORD, RawClient, eventually, rows};

use crate::start;

/// `post` fails, or changes its mind, after its UPDATE has told the next writer what it would write.
const LEDGER: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, balance bigint, version int);
    CREATE TABLE entries (account int REFERENCES accounts, version int, amount int, balance bigint,
                          PRIMARY KEY (account, version));
    INSERT INTO accounts VALUES (1, 'one', 0, 0), (2, 'two', 0, 0);
    CREATE FUNCTION post(who text, amount int) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE after accounts;
    BEGIN
        UPDATE accounts SET balance = balance + amount, version = version + 1 WHERE name = who
            RETURNING * INTO after;
        IF amount % 41 = 0 THEN
            RAISE 'declined';
        ELSIF amount % 43 = 0 THEN
            UPDATE accounts SET balance = balance + 1 WHERE name = who RETURNING * INTO after;
            amount := amount + 1;
        END IF;
        INSERT INTO entries VALUES (after.id, after.version, amount, after.balance);
        RETURN after.balance;
    END $$";

#[test]
fn every_balance_that_a_client_is_told_is_in_the_statement() {
    let cluster = start("");
    let mut client = cluster.connect(0);
    client.batch_execute(LEDGER).unwrap();
    let mut told: Vec<i64> = std::thread::scope(|scope| {
        let writers = Vec::from_iter((0..18).map(|number| {
            let mut client = cluster.connect(number % 3);
            scope.spawn(move || {
                let post = |amount: i32| {
                    let is_open = number == 0;
                    client.batch_execute(if is_open { "BEGIN; SELECT 1" } else { "" }).unwrap();
                    let posted =
                        client.query_one("SELECT post('one', $1), post('two', 1)", &[&amount]);
                    client.batch_execute(if is_open { "COMMIT" } else { "" }).unwrap();
                    assert_eq!(posted.is_ok(), amount % 41 != 0, "{posted:?}");
                    posted.ok().map(|row| row.get::<_, i64>(0))
                };
                (1..=90).filter_map(post).collect::<Vec<_>>()
            })
        }));
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    told.sort_unstable();
    let statement = "SELECT sum(amount) OVER (ORDER BY version) FROM entries WHERE account = 1";
    assert!(rows(&mut client, statement).into_iter().eq(told.iter().map(i64::to_string)));
    let last = format!("{}|{}", told[told.len() - 1], told.len());
    assert_eq!(rows(&mut client, "SELECT balance, version FROM accounts WHERE id = 1"), [last]);
}

#[test]
fn a_writer_waits_for_an_open_transaction_and_a_view_says_why() {
    let cluster = start("");
    let [mut holder, mut waiter, mut operator] = [0, 1, 2].map(|node| cluster.connect(node));
    holder.batch_execute(LEDGER).unwrap();
    holder.batch_execute("BEGIN; SELECT post('one', 5)").unwrap();
    let waiting = std::thread::spawn(move || rows(&mut waiter, "SELECT post('one', 7)"));
    let queued = "SELECT table_name, key, waiters, reason FROM tidepool_queued_rows";
    eventually("the row has a queue", || !rows(&mut operator, queued).is_empty());
    let shown = rows(&mut operator, queued).concat();
    assert!(shown.starts_with("accounts|(1)|1|the holder has not begun its commit"), "{shown}");
    holder.batch_execute("ROLLBACK").unwrap();
    assert_eq!(waiting.join().unwrap(), ["7"]);
}

/// An open transaction withdraws its forecast only as its output is sent, after ReadyForQuery has been
/// written. The last statement here outlasts the timeout, and ends without noticing.
#[test]
fn a_timeout_that_meets_the_withdrawal_of_a_forecast_comes_before_ready_for_query() {
    let cluster = start("--nodes 1");
    let mut client = RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
    let update = "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance";
    let slow = "SELECT md5(repeat(balance::text, 60000000)) FROM accounts WHERE id = 1";
    for sql in [LEDGER, update, "SET statement_timeout = 50"] {
        client.query(sql).lines();
    }
    for _ in 0..3 {
        let answer = client.extended("BEGIN").extended(update).extended(slow).sync().lines();
        assert!(client.is_silent_for(Duration::from_millis(100)), "more came after {answer:?}");
        client.query("ROLLBACK").lines();
    }
}

/// Ways to add `$1` to account 1 that SQL can't forecast. Each fails for a multiple of 41, and returns the
/// new balance.
const SPELLINGS: [&str; 4] = [
    "SELECT computed($1)",
    "WITH after AS (UPDATE accounts SET balance = balance + leg.amount, version = version + 1
         FROM (VALUES (1, checked($1))) leg (account, amount) WHERE id = account RETURNING *)
     INSERT INTO entries SELECT id, version, amount, balance FROM after RETURNING balance",
    "WITH after AS (INSERT INTO accounts VALUES (1, 'one', checked($1), 1) ON CONFLICT (id) DO UPDATE
         SET balance = accounts.balance + excluded.balance, version = accounts.version + 1 RETURNING *)
     INSERT INTO entries SELECT id, version, $1, balance FROM after RETURNING balance",
    "SELECT listed($1)",
];

const FUNCTIONS: &str = "
    CREATE FUNCTION checked(int) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN IF $1 % 41 = 0 THEN RAISE 'declined'; END IF; RETURN $1; END $$;
    CREATE FUNCTION computed(amount int) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE old accounts;
    BEGIN
        SELECT * INTO old FROM accounts WHERE id = 1 FOR NO KEY UPDATE;
        UPDATE accounts SET balance = old.balance + checked(amount), version = old.version + 1 WHERE id = 1;
        INSERT INTO entries VALUES (1, old.version + 1, amount, old.balance + amount);
        RETURN old.balance + amount;
    END $$;
    CREATE FUNCTION listed(int) RETURNS bigint LANGUAGE sql AS $$
        SELECT FROM accounts WHERE id IN (1, 2) ORDER BY id FOR NO KEY UPDATE;
        SELECT computed($1) $$";

#[test]
fn transactions_that_are_rehearsed_tell_only_what_they_commit() {
    let cluster = start("");
    let mut client = cluster.connect(0);
    client.batch_execute(&[LEDGER, FUNCTIONS].join(";")).unwrap();
    let mut told: Vec<i64> = std::thread::scope(|scope| {
        let writers = Vec::from_iter((0..24).map(|number| {
            let mut client = cluster.connect(number % 3);
            scope.spawn(move || {
                let (is_open, text) =
                    (number < 2, SPELLINGS[usize::from(number) % SPELLINGS.len()]);
                let statement = client.prepare(text).unwrap();
                let post = |amount: i32| {
                    client.batch_execute(if is_open { "BEGIN" } else { "" }).unwrap();
                    let posted = client.query_one(&statement, &[&amount]);
                    client.batch_execute(if is_open { "COMMIT" } else { "" }).unwrap();
                    assert_eq!(posted.is_ok(), amount % 41 != 0, "{text}: {posted:?}");
                    posted.ok().map(|row| row.get::<_, i64>(0))
                };
                (1..=60).filter_map(post).collect::<Vec<_>>()
            })
        }));
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    told.sort_unstable();
    let statement = "SELECT sum(amount) OVER (ORDER BY version) FROM entries WHERE account = 1";
    assert!(rows(&mut client, statement).into_iter().eq(told.iter().map(i64::to_string)));
    assert!(cluster.metric("tidepool_glimpses_total") > 0.0, "nothing was rehearsed");
}

#[test]
fn a_list_of_keys_does_not_hold_an_absent_one_while_it_waits() {
    let cluster = start("");
    let [mut holder, mut waiter, mut operator] = [0, 1, 2].map(|node| cluster.connect(node));
    holder.batch_execute(LEDGER).unwrap();
    holder.batch_execute("BEGIN; UPDATE accounts SET balance = 5 WHERE id = 1").unwrap();
    let listed = "SELECT balance FROM accounts WHERE id IN (0, 1) FOR UPDATE";
    let waiting = std::thread::spawn(move || rows(&mut waiter, listed));
    let waits = "SELECT 1 FROM tidepool_queued_rows";
    eventually("the row has a queue", || !rows(&mut operator, waits).is_empty());
    holder.batch_execute("INSERT INTO accounts VALUES (0, 'nil', 0, 0); COMMIT").unwrap();
    assert_eq!(waiting.join().unwrap().last().unwrap(), "5");
}

/// All lock a pot and then the crowded account, which is indexed by what they change. A rehearsal draws
/// another pot than its performance does, and would loop for minutes on its made-up id.
#[test]
fn a_performance_that_strays_from_its_script_makes_no_deadlock() {
    let cluster = start("");
    let mut client = cluster.connect(0);
    let pots = "CREATE INDEX ON accounts (balance); CREATE SEQUENCE ids START 2000000000;
        CREATE TABLE pots AS SELECT id, 0 AS coins FROM generate_series(0, 3) id; ALTER TABLE pots ADD PRIMARY KEY (id);
        CREATE FUNCTION pay(loops bool) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE pot int := floor(random() * 4); n bigint;
        BEGIN
            SELECT coins INTO n FROM pots WHERE id = pot FOR NO KEY UPDATE;
            UPDATE pots SET coins = n + 1 WHERE id = pot;
            PERFORM computed(1);
            WHILE loops AND nextval('ids') < 2000000000 LOOP END LOOP;
        END $$";
    client.batch_execute(&[LEDGER, FUNCTIONS, pots].join(";")).unwrap();
    std::thread::scope(|scope| {
        for number in 0..18 {
            let mut client = cluster.connect(number % 3);
            let steps = match number {
                0 => vec![
                    "BEGIN",
                    "SELECT FROM pots ORDER BY id FOR UPDATE",
                    "SELECT pay(false)",
                    "COMMIT",
                ],
                1 => vec!["SELECT pay(true)"],
                _ => vec!["SELECT pay(false)"],
            };
            let run = move || {
                (0..40).flat_map(|_| &steps).for_each(|it| client.batch_execute(it).unwrap())
            };
            scope.spawn(run);
        }
    });
    let totals =
        "SELECT sum(coins) FROM pots UNION ALL SELECT balance FROM accounts WHERE balance > 0";
    assert_eq!(rows(&mut client, totals), ["720", "720"]);
}

#[test]
fn a_statement_in_a_crowd_reads_other_rows_as_of_before_its_wait() {
    let cluster = start("--nodes 2 --threads 1");
    let [mut holder, mut waiter] = [0, 1].map(|node| cluster.connect(node));
    holder.batch_execute(LEDGER).unwrap();
    let post = "UPDATE accounts SET balance = balance + 1 WHERE id = 1
                RETURNING (SELECT version FROM accounts WHERE id = 2)";
    let pid = rows(&mut waiter, "SELECT pg_backend_pid()").concat();
    let is_blocked = format!("SELECT pg_blocking_pids({pid}) <> '{{}}'");
    let is_over = AtomicBool::new(false);
    let seen = std::thread::scope(|scope| {
        for mut client in (0..8).map(|number| cluster.connect(number % 2)) {
            let is_over = &is_over;
            scope.spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    client.batch_execute(post).unwrap();
                }
            });
        }
        let wait_once = |_| {
            (0..10).for_each(|_| waiter.batch_execute(post).unwrap());
            holder.batch_execute("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE").unwrap();
            std::thread::scope(|inner| {
                let waiting = inner.spawn(|| rows(&mut waiter, post).concat());
                eventually("it waits", || rows(&mut holder, &is_blocked) == ["t"]);
                let bump = "UPDATE accounts SET version = version + 1 WHERE id = 2; COMMIT";
                holder.batch_execute(bump).unwrap();
                waiting.join().unwrap()
            })
        };
        let seen = catch_unwind(AssertUnwindSafe(|| Vec::from_iter((0..4).map(wait_once))));
        is_over.store(true, Ordering::Relaxed);
        drop(holder);
        seen
    });
    assert_eq!(seen.unwrap(), ["0", "1", "2", "3"]);
}
