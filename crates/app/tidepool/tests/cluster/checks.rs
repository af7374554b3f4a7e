//! What `tidepool check` looks at.

use std::process::Stdio;

use tidepool_testbed::postgres::{Client, NoTls};
use tidepool_testbed::{eventually, rows, succeed};

use crate::start;

#[test]
fn a_wrong_index_is_found_in_any_database_and_on_a_materialized_view() {
    let cluster = start("--nodes 1");
    rows(&mut cluster.connect(0), "CREATE DATABASE bank");
    let function = |body| {
        format!(
            "CREATE OR REPLACE FUNCTION f(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {body}'"
        )
    };
    for (database, kind) in [("bank", "TABLE"), ("tidepool", "MATERIALIZED VIEW")] {
        let client = &mut cluster.config(0).dbname(database).connect(NoTls).unwrap();
        rows(client, &function("n"));
        rows(client, &format!("CREATE {kind} t AS SELECT 1 AS n; CREATE INDEX ON t (f(n))"));
        succeed(&mut cluster.tidepool(&["check"]));
        rows(client, &function("-n"));
        let report = cluster.tidepool(&["check"]).output().unwrap();
        assert_eq!(report.status.code(), Some(1), "{kind} in {database}: {report:?}");
        rows(client, &format!("DROP {kind} t"));
    }
}

#[test]
fn a_database_lends_the_check_its_search_path_and_none_of_its_limits() {
    let cluster = start("--nodes 1 --threads 1");
    rows(
        &mut cluster.connect(0),
        "CREATE SCHEMA bank; SET search_path = bank;
         CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * n';
         CREATE FUNCTION f(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice(n); END';
         CREATE TABLE t AS SELECT n FROM generate_series(1, 20000) n; CREATE INDEX ON t (f(n));
         ALTER DATABASE tidepool SET search_path = bank;
         ALTER DATABASE tidepool SET default_transaction_isolation = serializable;
         ALTER DATABASE tidepool SET transaction_timeout = 1",
    );
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn neither_a_node_that_fails_nor_a_table_that_is_dropped_is_a_finding() {
    let cluster = start("--nodes 3 --threads 1");
    let mut client = cluster.connect(0);
    rows(&mut client, "CREATE TABLE t (n int PRIMARY KEY)");
    rows(&mut client, "BEGIN; DROP TABLE t; PREPARE TRANSACTION 'drop'");
    let await_checker = |client: &mut Client| {
        let mut nodes = Vec::new();
        eventually("the check waits for the table", || {
            nodes = rows(
                client,
                "SELECT left(node, 5) FROM tidepool_activity WHERE query ~ 'check_[t]able'",
            );
            !nodes.is_empty()
        });
        nodes.remove(0)
    };
    let check = cluster.tidepool(&["check"]).stdout(Stdio::piped()).spawn().unwrap();
    let node = await_checker(&mut client);
    client = cluster.connect((node == "node0").into());
    cluster.kill(&node);
    await_checker(&mut client);
    rows(&mut client, "COMMIT PREPARED 'drop'");
    let report = check.wait_with_output().unwrap();
    assert!(report.status.success(), "{report:?}");
}

#[test]
fn the_tables_that_a_prepared_transaction_holds_are_named_and_the_others_checked() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE altered (n int); CREATE TABLE locked (n int); CREATE TABLE other (n int)",
    );
    rows(
        client,
        "BEGIN; ALTER TABLE altered ADD memo text; LOCK locked; PREPARE TRANSACTION 'migration'",
    );
    let mut check = cluster.tidepool(&["check"]).stdout(Stdio::piped()).spawn().unwrap();
    eventually("the check ends", || check.try_wait().unwrap().is_some());
    let report = check.wait_with_output().unwrap();
    let findings = String::from_utf8_lossy(&report.stdout);
    let why = "could not be checked: a prepared transaction holds it (the oldest: 'migration')";
    let is_named =
        ["altered", "locked", "other"].map(|it| findings.contains(&format!("{it} {why}")));
    assert_eq!((is_named, report.status.code()), ([true, true, false], Some(1)), "{findings}");
    let waiters = "SELECT count(*) FROM tidepool_activity WHERE query ~ 'check_[t]able'";
    eventually("its sessions have ended", || rows(client, waiters) == ["0"]);
    rows(client, "COMMIT PREPARED 'migration'");
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn a_check_ends_behind_a_migration_that_waits_for_a_prepared_transaction() {
    let cluster = start("--nodes 1");
    let (client, migrator) = (&mut cluster.connect(0), &mut cluster.connect(0));
    rows(client, "CREATE TABLE payments (id int PRIMARY KEY)");
    rows(client, "BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'pay'");
    let report = std::thread::scope(|scope| {
        scope.spawn(|| rows(migrator, "ALTER TABLE payments ALTER id TYPE bigint"));
        let waiters =
            "SELECT count(*) FROM tidepool_activity WHERE 0 = ANY (pg_blocking_pids(pid))";
        eventually("the migration waits", || rows(client, waiters) == ["1"]);
        let mut check = cluster.tidepool(&["check"]).stdout(Stdio::piped()).spawn().unwrap();
        // The migration's thread ends only with the transaction, even if the check never does.
        let ending = scope.spawn(move || {
            eventually("the check ends", || check.try_wait().unwrap().is_some());
            check.wait_with_output().unwrap()
        });
        let report = ending.join();
        rows(client, "COMMIT PREPARED 'pay'");
        report.unwrap()
    });
    let findings = String::from_utf8_lossy(&report.stdout);
    assert!(findings.contains("payments could not be checked: a prepared"), "{findings}");
}

#[test]
fn an_index_is_checked_with_its_owners_search_path() {
    let cluster = start("--nodes 1");
    rows(
        &mut cluster.connect(0),
        "CREATE USER ledger; CREATE SCHEMA core AUTHORIZATION ledger; ALTER ROLE ledger SET search_path = core;
         SET ROLE ledger; SET search_path = core; CREATE DOMAIN eur AS numeric(12, 2);
         CREATE FUNCTION cents(x numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT x::eur';
         CREATE FUNCTION fee(amount numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN cents(amount * 0.01); END';
         CREATE TABLE payments AS SELECT 100.0 AS amount; CREATE INDEX ON payments (fee(amount))",
    );
    succeed(&mut cluster.tidepool(&["check"]));
}
