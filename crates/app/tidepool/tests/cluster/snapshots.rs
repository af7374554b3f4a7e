//! A statement sees one moment, and a transaction that has ended holds nothing: the cases that need
//! a race, a fault, or values that a script can't name. `together/one-moment.txt` has the rest.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidepool_testbed::{Cluster, PASSWORD, RawClient};

use crate::start;

pub fn clients(cluster: &Cluster) -> [RawClient; 3] {
    [0, 1, 2].map(|node| RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap())
}

/// The lines of an answer that has no error.
#[track_caller]
pub fn run(client: &mut RawClient, sql: &str) -> Vec<String> {
    let lines = client.query(sql).lines();
    assert!(!lines.iter().any(|line| line.starts_with("ERROR")), "{sql}: {lines:?}");
    lines
}

/// The only value of the first row.
#[track_caller]
pub fn value(client: &mut RawClient, sql: &str) -> String {
    let row = run(client, sql).into_iter().find(|line| line.starts_with('(')).expect("a row");
    row[1..row.len() - 1].to_owned()
}

/// Has each client repeat `sql` while `work` runs, and returns the first line of every answer.
pub fn repeat_during(clients: &mut [RawClient], sql: &str, work: impl FnOnce()) -> Vec<String> {
    let is_done = &AtomicBool::new(false);
    std::thread::scope(|threads| {
        let repeat = |client: &mut RawClient| {
            let ask = || (!is_done.load(Relaxed)).then(|| client.query(sql).lines().remove(0));
            std::iter::from_fn(ask).collect::<Vec<_>>()
        };
        let running: Vec<_> =
            clients.iter_mut().map(|it| threads.spawn(move || repeat(it))).collect();
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        is_done.store(true, Relaxed);
        outcome.unwrap();
        running.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn a_snapshot_has_one_list_of_ended_transactions() {
    let cluster = start("--nodes 3");
    let [mut doomed, mut writer, mut reader] = clients(&cluster);
    run(&mut doomed, "BEGIN; SELECT pg_current_xact_id()");
    run(&mut writer, "SELECT pg_current_xact_id()");
    let ask = "SELECT pg_current_snapshot()";
    let first = value(&mut reader, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {ask}"));
    run(&mut doomed, "ROLLBACK");
    std::thread::sleep(Duration::from_millis(50));
    assert_eq!(value(&mut reader, ask), first);
    run(&mut reader, "COMMIT");

    // The same holds for the rows of one READ COMMITTED query.
    run(&mut doomed, "BEGIN; SELECT pg_current_xact_id()");
    run(&mut writer, "SELECT pg_current_xact_id()");
    let declare =
        "BEGIN; DECLARE c CURSOR FOR SELECT pg_current_snapshot() FROM generate_series(1, 2)";
    let first = value(&mut reader, &format!("{declare}; FETCH c"));
    run(&mut doomed, "ROLLBACK");
    std::thread::sleep(Duration::from_millis(50));
    assert_eq!(value(&mut reader, "FETCH c"), first);
    assert_ne!(value(&mut reader, ask), first);
}

#[test]
fn a_transaction_id_outlives_the_savepoint_that_it_was_taken_after() {
    let cluster = start("--nodes 3");
    let [mut writer, mut relay, _] = clients(&cluster);
    let id = value(&mut writer, "BEGIN; SAVEPOINT s; SELECT pg_current_xact_id(); ROLLBACK TO s");
    run(&mut relay, "SELECT pg_current_xact_id()");
    let has_ended = format!("SELECT '{id}'::xid8 < pg_snapshot_xmin(pg_current_snapshot())");
    assert_eq!(value(&mut relay, &has_ended), "f");
    assert_eq!(run(&mut writer, "COMMIT"), ["COMMIT"]);
    assert_eq!(value(&mut relay, &has_ended), "t");
}

#[test]
fn a_snapshot_can_be_imported_only_while_its_exporter_is_open() {
    let cluster = start("--nodes 3");
    let [mut exporter, mut importer, _] = clients(&cluster);
    let name = value(&mut exporter, "BEGIN; SELECT pg_export_snapshot()");
    let import = format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '{name}'"
    );
    run(&mut importer, &format!("{import}; COMMIT"));
    run(&mut exporter, "COMMIT");
    assert_eq!(importer.query(&import).lines(), ["BEGIN", "ERROR 22023"]);
}

#[test]
fn an_exported_snapshot_outlives_the_statements_that_share_its_timestamp() {
    let cluster = start("--nodes 3");
    let [mut exporter, mut importer, mut writer] = clients(&cluster);
    run(&mut writer, "CREATE TABLE counter AS SELECT 0 AS value");
    let name = value(&mut exporter, "BEGIN; SELECT pg_export_snapshot() FROM counter");
    run(&mut exporter, &"SELECT sum(value) FROM counter;".repeat(10));
    for _ in 0..15 {
        run(&mut writer, "UPDATE counter SET value = value + 1");
        std::thread::sleep(Duration::from_millis(100));
    }
    run(&mut importer, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    run(&mut importer, &format!("SET TRANSACTION SNAPSHOT '{name}'"));
    assert_eq!(value(&mut importer, "SELECT value FROM counter"), "0");
}

#[test]
fn a_statement_reads_nothing_that_was_written_after_a_revoke() {
    let cluster = start("--nodes 3");
    let [mut reader, mut owner, mut gate] = clients(&cluster);
    run(
        &mut owner,
        "CREATE TABLE secrets (s text); CREATE TABLE turns (id int PRIMARY KEY, n int); INSERT INTO turns VALUES (1, 0);
         CREATE ROLE leaver; GRANT ALL ON turns TO leaver; GRANT INSERT ON secrets TO leaver;
         CREATE FUNCTION peek() RETURNS text LANGUAGE plpgsql AS
           'BEGIN UPDATE turns SET n = n + 1 WHERE id = 1; RETURN (SELECT max(s) FROM secrets); END'",
    );
    run(&mut reader, "SET ROLE leaver");
    for query in [
        "SELECT pg_advisory_xact_lock(1), (SELECT max(s) FROM secrets)",
        "WITH turn AS (UPDATE turns SET n = n + 1 WHERE id = 1 RETURNING n) SELECT s FROM turn LEFT JOIN secrets ON true",
        "UPDATE turns SET n = n + 1 WHERE id = 1; SELECT max(s) FROM secrets",
        "UPDATE turns SET n = n + 1 WHERE id = 1; SELECT (SELECT max(s) FROM secrets) FROM turns FOR UPDATE",
        "INSERT INTO secrets VALUES ('own'); UPDATE turns SET n = n + 1 WHERE id = 1; SELECT s FROM secrets",
        "SELECT peek()",
    ] {
        run(&mut owner, "DELETE FROM secrets; GRANT SELECT ON secrets TO leaver");
        run(&mut gate, "BEGIN; SELECT pg_advisory_xact_lock(1) FROM turns FOR UPDATE");
        assert!(reader.query(query).send().is_silent_for(Duration::from_millis(500)));
        run(&mut owner, "REVOKE SELECT ON secrets FROM leaver");
        run(&mut owner, "INSERT INTO secrets VALUES ('new')");
        run(&mut gate, "COMMIT");
        let answer = reader.lines();
        assert!(!answer.concat().contains("new"), "{query}: {answer:?}");
    }
}

#[test]
fn a_query_that_comes_to_its_table_late_reads_it_as_it_was_at_the_start() {
    let cluster = start("--nodes 3");
    let [mut reader, mut writer, _] = clients(&cluster);
    run(&mut writer, "CREATE TABLE notes (note text); INSERT INTO notes VALUES ('old')");
    reader.extended("BEGIN").parse("", "SELECT random()::text UNION ALL SELECT note FROM notes");
    reader.bind("", "", &[]).execute("", 1).sync().lines();
    run(&mut writer, "UPDATE notes SET note = 'new'");
    assert_eq!(reader.execute("", 0).sync().lines()[0], "(old)");

    let slow = "(SELECT count(*) FROM generate_series(1, 3000) a, generate_series(1, 3000) b WHERE a + b > 0)";
    reader.query(&format!("SELECT CASE WHEN {slow} > 0 THEN (SELECT note FROM notes) END")).send();
    let is_running = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'SELECT CASE%'";
    tidepool_testbed::eventually("it runs", || {
        value(&mut writer, is_running) == "1" || !reader.is_silent_for(Duration::from_millis(1))
    });
    std::thread::sleep(Duration::from_millis(200));
    run(&mut writer, "UPDATE notes SET note = 'newer'");
    assert_eq!(reader.lines()[0], "(new)");
}

#[test]
fn no_reader_misses_rows_that_move_into_a_new_partition() {
    let cluster = start("--nodes 3");
    let [mut mover, ..] = clients(&cluster);
    run(
        &mut mover,
        "CREATE TABLE deposits (period int, amount int) PARTITION BY LIST (period);
         CREATE TABLE deposits_0 PARTITION OF deposits FOR VALUES IN (0); INSERT INTO deposits VALUES (0, 100)",
    );
    let sums = repeat_during(&mut clients(&cluster), "SELECT sum(amount) FROM deposits", || {
        for period in 1..100 {
            let add = format!(
                "CREATE TABLE deposits_{period} PARTITION OF deposits FOR VALUES IN ({period})"
            );
            run(&mut mover, &format!("{add}; UPDATE deposits SET period = {period}"));
        }
    });
    assert_eq!(sums.iter().find(|sum| *sum != "(100)"), None);
}

#[test]
fn a_row_is_found_by_its_unique_key_while_its_primary_key_changes() {
    let cluster = start("--nodes 3");
    let [mut mover, ..] = clients(&cluster);
    run(
        &mut mover,
        "CREATE TABLE accounts (id int PRIMARY KEY, iban text UNIQUE); INSERT INTO accounts VALUES (1, 'a')",
    );
    let lock = "SELECT iban FROM accounts WHERE iban = 'a' FOR UPDATE";
    let answers = repeat_during(&mut clients(&cluster), lock, || {
        for _ in 0..500 {
            run(&mut mover, "UPDATE accounts SET id = id + 1 WHERE iban = 'a'");
        }
    });
    // A row that moves again and again may outrun a statement, which then says so.
    assert_eq!(answers.iter().find(|it| !["(a)", "ERROR 40001"].contains(&it.as_str())), None);
}

#[test]
fn no_lock_is_found_taken_once_its_holder_has_been_told_of_its_end() {
    let cluster = start("--nodes 3");
    let mut clients = clients(&cluster);
    run(
        &mut clients[0],
        "CREATE TABLE accounts (id int PRIMARY KEY, iban text UNIQUE, n int); INSERT INTO accounts VALUES (1, 'a', 0);
         CREATE TABLE entries (account int REFERENCES accounts)",
    );
    let head = "SELECT id FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    let by_key = "SELECT id FROM accounts WHERE id = 1 FOR UPDATE NOWAIT";
    for (holding, trying) in [
        ("SELECT pg_advisory_xact_lock(1)", "SELECT pg_try_advisory_xact_lock(1)::int"),
        (
            "UPDATE accounts SET n = n + 1 WHERE id = 1",
            "SELECT 1 FROM accounts WHERE iban = 'a' FOR UPDATE NOWAIT",
        ),
        ("INSERT INTO entries VALUES (1)", by_key),
        ("BEGIN; DELETE FROM entries; SELECT FROM accounts FOR UPDATE; ROLLBACK", head),
        ("SELECT 1 / (n - n) FROM (SELECT n FROM accounts FOR UPDATE) locked", by_key),
        (&format!("UPDATE accounts SET n = n + 1 WHERE id = ({head})"), head),
        (
            "BEGIN; LOCK TABLE entries; ROLLBACK",
            "LOCK TABLE entries IN ACCESS SHARE MODE NOWAIT; SELECT 1",
        ),
    ] {
        for round in 0..600 {
            clients[round % 3].query(holding).lines();
            assert_eq!(value(&mut clients[round / 3 % 3], trying), "1", "after {holding}");
        }
    }
}

#[test]
fn a_procedure_whose_commit_outlasts_the_lease_is_not_told_to_retry() {
    let cluster = start("--nodes 3 --threads 1");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE entries (amount int);
         CREATE PROCEDURE post(amount int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO entries VALUES (amount); COMMIT; END'",
    );
    run(&mut client, "CALL post(0)");
    std::thread::sleep(Duration::from_millis(500));
    ["store0", "store1"].into_iter().for_each(|store| cluster.pause(store));
    client.query("CALL post(100)").send();
    std::thread::sleep(Duration::from_millis(1300));
    ["store0", "store1"].into_iter().for_each(|store| cluster.resume(store));
    let told = client.lines();
    let mut posted = Vec::new();
    tidepool_testbed::eventually("the cluster serves again", || {
        posted = client.query("SELECT count(*) FROM entries WHERE amount = 100").lines();
        posted.len() == 2
    });
    assert!(
        told != ["ERROR 57P03"] || posted[0] == "(0)",
        "it was told to retry, and has committed"
    );
}

#[test]
fn a_big_copy_lets_readers_of_its_parents_go_on() {
    let cluster = start("--nodes 3");
    let [mut loader, mut reader, _] = clients(&cluster);
    run(
        &mut loader,
        "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
         CREATE TABLE entries (account int REFERENCES accounts, note text)",
    );
    loader.query("BEGIN; COPY entries FROM STDIN");
    let line = format!("1\t{}\n", "x".repeat(1000));
    (0..50_000).for_each(|_| _ = loader.message(b'd', line.as_bytes()));
    assert_eq!(loader.message(b'c', &[]).lines(), ["BEGIN", "COPY 50000"]);
    assert_eq!(value(&mut reader, "SET lock_timeout = '2s'; SELECT count(*) FROM accounts"), "1");
    assert_eq!(reader.query("DELETE FROM accounts").lines(), ["ERROR 55P03"]);
}

#[test]
fn a_database_is_created_while_a_role_is_dropped() {
    let cluster = start("--nodes 3");
    let [mut creator, mut dropper, _] = clients(&cluster);
    run(&mut dropper, "CREATE ROLE leaver");
    run(&mut dropper, "BEGIN; DROP ROLE leaver");
    creator.query("CREATE DATABASE other").send().is_silent_for(Duration::from_millis(300));
    run(&mut dropper, "COMMIT");
    assert_eq!(creator.lines(), ["CREATE DATABASE"]);
}

#[test]
fn a_transactions_advisory_lock_is_shown_no_longer_than_it_is_held() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    let shown = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'";
    let lock = "DO 'BEGIN PERFORM pg_advisory_xact_lock(1); END'";
    assert_eq!(value(&mut client, &format!("BEGIN; {lock}; COMMIT; {shown}")), "0");
    assert_eq!(
        value(&mut client, &format!("BEGIN; SAVEPOINT s; {lock}; ROLLBACK TO s; {shown}")),
        "0"
    );
    assert_eq!(
        value(&mut client, &format!("{lock}; SAVEPOINT s; {lock}; ROLLBACK TO s; {shown}")),
        "1"
    );
}
