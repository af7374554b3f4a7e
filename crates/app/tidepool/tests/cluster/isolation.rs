//! Isolation, with each client on a node of its own.

use std::path::PathBuf;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidepool_testbed::{Cluster, PASSWORD, RawClient, eventually, play_all, repository};

use crate::start;

fn connect(cluster: &Cluster, node: u16) -> RawClient {
    RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap()
}

#[test]
fn the_scripts_come_out_as_on_postgres() {
    let cluster = start("--nodes 3");
    for (directories, increments) in [
        (&["alone", "together", "queueing", "racing", "unlike"][..], "committing"),
        (&["together", "queueing", "racing"], "locked"),
        (&["together"], "deferred"),
        (&["undisturbed/premises-after-waits.txt"], "committing"),
    ] {
        let parameters = [("user", "tidepool"), ("tidepool.increments", increments)];
        play_all(directories, &parameters, PASSWORD, |client| cluster.port(client));
    }
}

#[test]
fn lazy_increments_wait_as_the_manual_says_and_change_no_other_script() {
    let cluster = start("--nodes 3");
    let together = repository("crates/sql/pgwire/tests/scenarios/together").read_dir().unwrap();
    let paths = Vec::from_iter(together.map(|entry| entry.unwrap().path()));
    // A deadlock gets another SQLSTATE.
    let is_alike = |path: &&PathBuf| !std::fs::read_to_string(path).unwrap().contains("40P01");
    let alike = paths.iter().filter(is_alike).map(|path| path.to_str().unwrap());
    let parameters = [("user", "tidepool"), ("tidepool.increments", "lazy")];
    for scripts in [vec!["lazy"], alike.collect()] {
        play_all(&scripts, &parameters, PASSWORD, |client| cluster.port(client % 3));
    }
}

#[test]
fn the_increments_of_a_with_find_their_rows_at_one_moment_under_any_setting() {
    let cluster = start("--nodes 3");
    let script = repository("crates/sql/pgwire/tests/scenarios/racing/increments-in-a-with.txt");
    for setting in ["lazy", "deferred"] {
        let parameters = [("user", "tidepool"), ("tidepool.increments", setting)];
        play_all(&[script.to_str().unwrap()], &parameters, PASSWORD, |it| cluster.port(it % 3));
    }
}

#[test]
fn the_scripts_of_payments_come_out_as_on_postgres() {
    let cluster = start("--nodes 3");
    play_all(&["payments"], &[("user", "tidepool")], PASSWORD, |client| cluster.port(client % 3));
}

#[test]
fn a_deadlock_across_three_nodes_costs_one_transaction() {
    let cluster = start("--nodes 3");
    let mut clients = [0, 1, 2].map(|node| connect(&cluster, node));
    clients[0].query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (0, 0), (1, 0), (2, 0)").lines();
    for (id, client) in clients.iter_mut().enumerate() {
        client.query(&format!("BEGIN; UPDATE t SET n = n + 1 WHERE id = {id}")).lines();
    }
    for (id, client) in clients.iter_mut().enumerate() {
        client.query(&format!("UPDATE t SET n = n + 1 WHERE id = ({id} + 1) % 3; COMMIT")).send();
    }
    let mut ends = clients.each_mut().map(|client| client.lines().pop().unwrap());
    ends.sort();
    assert_eq!(ends, ["COMMIT", "COMMIT", "ERROR 40P01"]);
    assert_eq!(connect(&cluster, 0).query("SELECT sum(n) FROM t").lines()[0], "(4)");
}

#[test]
fn a_session_whose_advisory_lock_is_lost_ends() {
    let cluster = start("--nodes 3");
    let (mut holder, mut rival, mut doomed) =
        (connect(&cluster, 0), connect(&cluster, 1), connect(&cluster, 2));
    holder.query("SELECT pg_advisory_lock(1)").lines();
    doomed.query("SELECT pg_advisory_lock(2)").lines();
    let attempt = "SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2)";
    assert_eq!(rival.query(attempt).lines()[0], "(f, f)");
    cluster.kill("node2");
    eventually("its lock is free", || rival.query(attempt).lines()[0] == "(f, t)");
    assert_eq!(holder.query("SELECT 1").lines(), ["(1)", "SELECT 1"]);
    cluster.pause("node0");
    eventually("the locks are free", || rival.query(attempt).lines()[0] == "(t, t)");
    cluster.resume("node0");
    assert_eq!(holder.query("SELECT 'I am still the only one'").lines(), ["FATAL 57P01"]);
}

#[test]
fn any_node_can_cancel_or_end_a_session_of_another() {
    let cluster = start("--nodes 3");
    let (mut sleeper, mut warden) = (connect(&cluster, 0), connect(&cluster, 1));
    let asleep = "FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(1000)' AND state = 'active'";
    let mut put_to_sleep = |sleeper: &mut RawClient| {
        sleeper.query("SELECT pg_sleep(1000)").send();
        eventually("it sleeps", || warden.query(&format!("SELECT {asleep}")).lines().len() == 2);
    };
    put_to_sleep(&mut sleeper);
    sleeper.cancel_through(cluster.port(2));
    assert_eq!(sleeper.lines(), ["ERROR 57014"]);

    let mut other = connect(&cluster, 2);
    for (function, end) in [("cancel", "ERROR 57014"), ("terminate", "FATAL 57P01")] {
        put_to_sleep(&mut sleeper);
        let signal = format!("SELECT pg_{function}_backend(pid) {asleep}");
        let listed = other.query(&format!("SELECT pid {asleep}")).lines();
        let guest = format!("CREATE ROLE g; SET ROLE g; SELECT pg_{function}_backend{}", listed[0]);
        assert_eq!(other.query(&guest).lines().last().unwrap(), "ERROR 42501");
        assert_eq!(other.query(&signal).lines()[0], "(t)");
        assert_eq!(sleeper.lines(), [end]);
    }
    let pid = warden.query("SELECT pg_backend_pid()").lines().remove(0);
    let wait = format!("SELECT pg_terminate_backend({pid}, 100000)");
    assert_eq!(other.query(&wait).lines()[0], "(t)");
    assert_eq!(other.query("SELECT count(*) FROM pg_stat_activity").lines()[0], "(1)");
    assert_eq!(other.query("SELECT pg_cancel_backend(1)").lines()[..2], ["WARNING 01000", "(f)"]);
}

const BANK: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0));
    INSERT INTO accounts SELECT generate_series(1, 4), 100;
    CREATE TABLE turns (id int PRIMARY KEY, n int NOT NULL);
    INSERT INTO turns VALUES (1, 0);
    CREATE TABLE tickets (number int);
    CREATE TABLE on_call (id int PRIMARY KEY);
    INSERT INTO on_call VALUES (1), (2);
    CREATE FUNCTION move(a int, b int, amount int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET n = n + amount WHERE id = a;
        UPDATE accounts SET n = n - amount WHERE id = b;
    EXCEPTION WHEN check_violation THEN NULL;
    END $$;
    CREATE FUNCTION check_books() RETURNS void LANGUAGE plpgsql STABLE AS $$ BEGIN
        ASSERT (SELECT n FROM accounts WHERE id = 1) + (SELECT sum(n) FROM accounts WHERE id > 1) = 400;
        ASSERT EXISTS (SELECT FROM on_call);
    END $$";

/// One transaction. Each keeps an invariant that would break under some anomaly.
fn draw_transaction(random: &mut SmallRng, increments: &str) -> Vec<String> {
    let (first, amount) = (random.random_range(1..=3), random.random_range(-60..=60));
    let (second, doctor) = (random.random_range(first + 1..=4), random.random_range(1..=2));
    let credit = format!("UPDATE accounts SET n = n + {amount} WHERE id = {first}");
    let debit = format!("UPDATE accounts SET n = n - {amount} WHERE id = {second}");
    let level = ["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
        .choose(random)
        .unwrap();
    let (level, statements) = match random.random_range(0..9) {
        0 | 1 => (*level, format!("{credit}; {debit}")),
        2 => (*level, format!("SELECT move({first}, {second}, {amount})")),
        3 => (*level, format!("{credit}; SAVEPOINT s; {debit}; {credit}; ROLLBACK TO s; {debit}")),
        4 => (*level, format!("{credit}; SELECT n FROM accounts WHERE id = {first}; {debit}")),
        5 => (*level, "SELECT check_books()".to_owned()),
        // The update is a mutex, so no two tickets have one number.
        6 if increments != "deferred" => ("READ COMMITTED", "UPDATE turns SET n = n + 1 WHERE id = 1; INSERT INTO tickets SELECT count(*) FROM tickets".to_owned()),
        7 => ("SERIALIZABLE", format!("DELETE FROM on_call WHERE id = {doctor} AND (SELECT count(*) FROM on_call) > 1")),
        _ => ("SERIALIZABLE", format!("INSERT INTO on_call VALUES ({doctor}) ON CONFLICT DO NOTHING")),
    };
    format!("BEGIN ISOLATION LEVEL {level}; {statements}; COMMIT")
        .split("; ")
        .map(str::to_owned)
        .collect()
}

/// Sends transactions in every style, and returns how many tickets it was told it had taken.
fn work(mut client: RawClient, increments: &str, seed: u64) -> usize {
    client.query(&format!("SET tidepool.increments = {increments}")).lines();
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut tickets = 0;
    for _ in 0..150 {
        let (statements, mut answers) = (draw_transaction(random, increments), Vec::new());
        match random.random_range(0..3) {
            0 => answers = client.query(&statements.join("; ")).lines(),
            1 => {
                answers = statements
                    .iter()
                    .fold(&mut client, |client, sql| client.extended(sql))
                    .sync()
                    .lines()
            }
            _ => statements.iter().for_each(|sql| answers.extend(client.query(sql).lines())),
        }
        if let Some(error) = answers.iter().find(|line| line.starts_with("ERROR")) {
            assert!(
                ["40001", "40P01", "23514"].contains(&&error[6..]),
                "{statements:?}: {answers:?}"
            );
            client.query("ROLLBACK").lines();
        } else {
            tickets += statements.iter().filter(|sql| sql.contains("tickets")).count();
        }
    }
    tickets
}

#[test]
fn every_style_and_level_at_once_keeps_the_invariants() {
    let cluster = start("--nodes 3");
    let mut auditor = connect(&cluster, 0);
    assert_eq!(auditor.query(BANK).lines().last().unwrap(), "CREATE FUNCTION");
    let tickets: usize = std::thread::scope(|threads| {
        let settings = [
            "committing",
            "committing",
            "committing",
            "committing",
            "locked",
            "deferred",
            "deferred",
            "lazy",
            "lazy",
            "lazy",
            "lazy",
        ];
        let start = |(number, increments): (u16, &'static str)| {
            let client = connect(&cluster, number % 3);
            threads.spawn(move || work(client, increments, number.into()))
        };
        let workers: Vec<_> = (0..).zip(settings).map(start).collect();
        workers.into_iter().map(|worker| worker.join().unwrap()).sum()
    });
    let audit = "SELECT count(DISTINCT number), count(*), (SELECT n FROM turns), check_books() FROM tickets";
    assert_eq!(auditor.query(audit).lines()[0], format!("({tickets}, {tickets}, {tickets}, )"));
}
