//! Large writes, loads and index builds that use every shard: they give what one thread would, whatever befalls a worker.

use std::io::Write;
use std::thread;

use tidepool_testbed::{Client, Cluster, PASSWORD, eventually, play_all, rows, sqlstate};

use crate::start;

const SERIAL: &str = "SET max_parallel_workers = 0";
const WAITING: &str = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";

fn connect(cluster: &Cluster, node: u16, setup: &str) -> Client {
    let mut client = cluster.connect(node);
    client.batch_execute(setup).unwrap();
    client
}

/// Its rows, or all that its error says.
fn outcome(client: &mut Client, sql: &str) -> String {
    match client.simple_query(sql) {
        Ok(messages) => format!("{messages:?}"),
        Err(error) => describe(&error),
    }
}

fn describe(error: &tidepool_testbed::postgres::Error) -> String {
    let error = error.as_db_error().expect("the server has answered");
    format!("{} {} {:?} {:?}", error.code().code(), error.message(), error.detail(), error.where_())
}

fn copy(
    client: &mut Client,
    into: &str,
    lines: impl Iterator<Item = String>,
) -> Result<u64, String> {
    let mut writer = client.copy_in(&format!("COPY {into} FROM STDIN (FORMAT csv)")).unwrap();
    lines.for_each(|line| _ = writeln!(writer, "{line}"));
    writer.finish().map_err(|error| describe(&error))
}

fn workers_of(client: &mut Client, statement: &str) -> Option<String> {
    let plan = rows(client, &format!("EXPLAIN ANALYZE {statement}"));
    plan.iter().find_map(|line| Some(line.split_once("Writers Launched: ")?.1.to_owned()))
}

#[test]
fn statements_come_out_as_they_do_without_workers() {
    let cluster = start("--nodes 3 --threads 1");
    let mut pair = [
        connect(&cluster, 0, "CREATE SCHEMA a; SET search_path = a"),
        connect(&cluster, 1, &format!("CREATE SCHEMA b; SET search_path = b; {SERIAL}")),
    ];
    for statement in include_str!("parallel_writes.sql").split_terminator(";\n") {
        let [parallel, serial] = pair.each_mut().map(|client| outcome(client, statement));
        assert!(parallel == serial, "{statement}\n{parallel:.600}\n{serial:.600}");
        assert_eq!(
            statement.contains("-- fails"),
            !serial.starts_with('['),
            "{statement}: {serial:.600}"
        );
    }
    let launched = pair.each_mut().map(|client| workers_of(client, "UPDATE wallets SET n = n + 1"));
    assert_eq!(launched, [Some("3".into()), None]);
    assert_eq!(workers_of(&mut pair[0], "UPDATE wallets SET n = 0 WHERE id < 1000"), None);

    let lines = |bad: &'static str| {
        (1..=9000).map(move |n| {
            if n == 8000 { bad.into() } else { format!("{},{n:0300}", n * 7919 % 30_011) }
        })
    };
    let parted = "PARTITION BY RANGE (n); CREATE TABLE low PARTITION OF loaded FOR VALUES FROM (MINVALUE) TO (9000);
                  CREATE TABLE high PARTITION OF loaded DEFAULT; COMMIT; BEGIN";
    let flaws = ["x,y", "7919,again", "-1,negative", "0,\"two\nlines\""];
    for (bad, shape) in flaws.into_iter().flat_map(|bad| [(bad, ""), (bad, parted)]) {
        let [parallel, serial] = pair.each_mut().map(|client| {
            rows(
                client,
                &format!("BEGIN; CREATE TABLE loaded (id serial, n int UNIQUE CHECK (n >= 0), note text) {shape}"),
            );
            let loaded = copy(client, "loaded (n, note)", lines(bad));
            let found = outcome(
                client,
                "SELECT md5(string_agg(l::text, '')), tidepool_check_table('loaded') FROM loaded l",
            );
            rows(client, "ROLLBACK; DROP TABLE IF EXISTS loaded");
            (loaded, found)
        });
        assert_eq!(parallel, serial);
        assert_eq!(serial.0.is_ok(), bad.starts_with('0'), "{serial:?}");
    }
}

#[test]
fn the_scripts_come_out_the_same_if_workers_write_every_row() {
    let cluster = start("--nodes 3");
    let scripts =
        ["alone", "spilling", "together/read-committed.txt", "together/repeatable-read.txt"];
    let parameters = [("user", "tidepool"), ("debug_parallel_query", "on")];
    play_all(&scripts, &parameters, PASSWORD, |client| cluster.port(client));
}

#[test]
fn those_who_lock_in_order_meet_no_deadlock_and_a_dead_worker_changes_no_row_twice() {
    let cluster = start("--nodes 4 --threads 1");
    let mut holder = connect(
        &cluster,
        1,
        "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX ON t (n);
         INSERT INTO t SELECT id, 0 FROM generate_series(1, 12000) id",
    );
    let (mut batch, mut watcher) = (cluster.connect(0), cluster.connect(1));
    rows(&mut holder, "BEGIN; UPDATE t SET n = n + 10 WHERE id = 3000");
    rows(&mut batch, "SET lock_timeout = '50ms'");
    assert_eq!(sqlstate(&mut batch, "UPDATE t SET n = n + 1"), "55P03");
    rows(&mut batch, "RESET lock_timeout");
    thread::scope(|scope| {
        let update = scope.spawn(|| batch.execute("UPDATE t SET n = n + 1", &[]));
        eventually("the leader itself waits", || rows(&mut watcher, WAITING) == ["1"]);
        rows(&mut holder, "UPDATE t SET n = n + 10 WHERE id > 3000 AND id % 100 = 0; COMMIT");
        cluster.kill("node3");
        assert_eq!(update.join().unwrap().unwrap(), 12_000);
    });
    let totals = "SELECT n, count(*) FROM t GROUP BY 1 ORDER BY 1";
    assert_eq!(rows(&mut batch, totals), ["1|11909", "11|91"]);

    rows(&mut batch, "BEGIN; CREATE TABLE loaded (n int, note text); CREATE INDEX ON loaded (n)");
    let lines = (1..=60_000).map(|n| {
        if n == 40_000 {
            let is_under_way = "SELECT tuples_processed > 15000 FROM pg_stat_progress_copy";
            eventually("workers have stored rows", || rows(&mut watcher, is_under_way) == ["t"]);
            cluster.kill("node2");
        }
        format!("{n},{n:0200}")
    });
    assert_eq!(copy(&mut batch, "loaded", lines), Ok(60_000));
    let checks = "COMMIT; SELECT count(*), count(DISTINCT n), tidepool_check_table('loaded') IS NULL, tidepool_check_table('t') IS NULL FROM loaded";
    assert_eq!(rows(&mut batch, checks), ["60000|60000|t|t"]);
}

#[test]
fn foreign_keys_locks_that_are_spilled_late_do_not_replace_the_workers_writes() {
    let cluster = start("--nodes 2 --threads 2");
    let client = &mut connect(
        &cluster,
        0,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE entries (account int REFERENCES accounts);
         INSERT INTO accounts SELECT generate_series(1, 200000), 0",
    );
    rows(
        client,
        "BEGIN; SET tidepool.transaction_memory = '64kB'; SELECT FROM accounts WHERE id <= 6000 FOR UPDATE",
    );
    rows(client, "INSERT INTO entries SELECT generate_series(1, 6000)");
    assert!(
        workers_of(client, "UPDATE accounts SET balance = 2 * balance + 1 WHERE id <= 6000")
            .is_some()
    );
    // Those locks leave the memory once there are this many.
    rows(client, "INSERT INTO entries SELECT generate_series(6001, 200000); COMMIT");
    assert_eq!(rows(client, "SELECT sum(balance) FROM accounts"), ["6000"]);
}

#[test]
fn a_write_that_searches_an_inverted_index_hires_no_worker_who_would_scan() {
    let cluster = start("--nodes 2 --threads 1");
    let client = &mut connect(
        &cluster,
        0,
        "CREATE TABLE accounts (id int PRIMARY KEY, documents bigint); INSERT INTO accounts SELECT generate_series(1, 3000);
         CREATE TABLE documents AS SELECT id, ARRAY[id] AS parties FROM accounts;
         ALTER TABLE documents ADD PRIMARY KEY (id); CREATE INDEX ON documents USING gin (parties); ANALYZE",
    );
    let update = |condition: &str| {
        format!(
            "UPDATE accounts SET documents = (SELECT count(*) FROM documents WHERE {condition})"
        )
    };
    assert!(workers_of(client, &update("documents.id = accounts.id")).is_some());
    assert_eq!(workers_of(client, &update("parties @> ARRAY[accounts.id]")), None);
    assert_eq!(rows(client, "SELECT sum(documents) FROM accounts"), ["3000"]);
}
