//! Moving a database in from PostgreSQL, and back out.

use std::process::Command;

use tidepool_testbed::{Client, Cluster, Postgres, fail, rows, sqlstate, succeed};

use crate::start;

fn postgres_with_bank() -> Postgres {
    let postgres = Postgres::start();
    postgres.connect("postgres").batch_execute(include_str!("bank.sql")).unwrap();
    postgres
}

fn import(cluster: &Cluster, postgres: &Postgres) -> Command {
    let target = format!("postgres://tidepool@127.0.0.1:{}/tidepool", cluster.port(0));
    cluster.tidepool(&["import", &postgres.url("postgres"), "--to", &target])
}

/// `pg_dump from | psql to`.
fn dump_and_restore(cluster: &Cluster, from: &str, to: &str) {
    let script = cluster.scratch().join("dump.sql");
    succeed(cluster.command("pg_dump").args(["--no-owner", from, "--file"]).arg(&script));
    succeed(cluster.command("psql").args(["-X", "-v", "ON_ERROR_STOP=1", to, "-f"]).arg(&script));
}

/// Both hold the same rows, and go on in the same way: sequences, triggers and constraints too.
fn assert_alike(one: &mut Client, other: &mut Client) {
    for sql in [
        "SET TimeZone = 'UTC'",
        "SELECT * FROM ledger.customers ORDER BY id",
        "SELECT * FROM ledger.accounts ORDER BY id",
        "SELECT * FROM notes ORDER BY at",
        "SELECT * FROM ledger.wealth ORDER BY total",
        "SELECT nextval('receipts') > 1000, ledger.balance_of(70)",
        "INSERT INTO ledger.accounts (customer, balance) VALUES (1, 0) RETURNING id > 5000, state, changes",
        "INSERT INTO ledger.customers (\"Name\") VALUES ('new') RETURNING id > 500, tags",
        "DELETE FROM ledger.customers WHERE id = 2",
        "SELECT count(*) FROM ledger.accounts WHERE state = 'open'",
    ] {
        assert_eq!(rows(one, sql), rows(other, sql), "{sql}");
    }
    for sql in [
        "UPDATE ledger.accounts SET balance = -1 WHERE id = 5",
        "UPDATE ledger.accounts SET customer = 0 WHERE id = 5",
        "UPDATE ledger.customers SET email = 'C4@example.com' WHERE id = 5",
    ] {
        assert_eq!(sqlstate(one, sql), sqlstate(other, sql), "{sql}");
    }
}

#[test]
fn import_copies_and_verifies() {
    let (postgres, cluster) = (postgres_with_bank(), start("--nodes 2"));
    let report = succeed(&mut import(&cluster, &postgres));
    assert!(report.contains("5000 rows  ledger.accounts"), "{report}");
    assert_alike(&mut postgres.connect("postgres"), &mut cluster.connect(1));
}

#[test]
fn import_lists_what_is_unsupported_before_it_copies_anything() {
    let (postgres, cluster) = (postgres_with_bank(), start("--nodes 1"));
    let exotic = "CREATE TABLE places (spot point); INSERT INTO places VALUES ('(1,2)');
                  CREATE INDEX by_tag ON ledger.customers USING gist (to_tsvector('english', email));
                  CREATE FUNCTION rare() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM lo_create(0); END'";
    postgres.connect("postgres").batch_execute(exotic).unwrap();

    let errors = fail(&mut import(&cluster, &postgres));
    assert!(
        errors.contains("table public.places") && errors.contains("index ledger.by_tag"),
        "{errors}"
    );
    assert!(errors.contains("the body of public.rare"), "{errors}");
    assert_eq!(sqlstate(&mut cluster.connect(0), "SELECT * FROM notes"), "42P01");

    succeed(import(&cluster, &postgres).arg("--skip-unsupported"));
    assert_alike(&mut postgres.connect("postgres"), &mut cluster.connect(0));
}

#[test]
fn a_plain_dump_restores_through_psql() {
    let (postgres, cluster) = (postgres_with_bank(), start("--nodes 2"));
    dump_and_restore(&cluster, &postgres.url("postgres"), &cluster.url());
    assert_alike(&mut postgres.connect("postgres"), &mut cluster.connect(1));
}

#[test]
fn pg_dump_is_the_way_back_out() {
    let (postgres, cluster) = (Postgres::start(), start("--nodes 2"));
    cluster.connect(1).batch_execute(include_str!("bank.sql")).unwrap();
    dump_and_restore(&cluster, &cluster.url(), &postgres.url("postgres"));
    assert_alike(&mut cluster.connect(1), &mut postgres.connect("postgres"));
}
