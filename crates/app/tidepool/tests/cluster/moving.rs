//! Moving a database in from PostgreSQL, and back out.

use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tidepool_testbed::{
    Background, Client, Cluster, Postgres, eventually, fail, rows, sqlstate, succeed,
};

use crate::start;

/// The manual's way to open a source after its cutover.
pub const REOPEN: &str = "ALTER DATABASE postgres RESET default_transaction_read_only; ALTER DATABASE postgres CONNECTION LIMIT -1";

fn postgres_with_bank() -> Postgres {
    let postgres = Postgres::start();
    postgres.connect("postgres").batch_execute(include_str!("bank.sql")).unwrap();
    postgres
}

pub fn import(cluster: &Cluster, postgres: &Postgres) -> Command {
    let target = format!("postgres://tidepool@127.0.0.1:{}/tidepool", cluster.port(0));
    let mut import = cluster.tidepool(&["import", &postgres.url("postgres"), "--to", &target]);
    if let Some(programs) = postgres.programs() {
        import.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
    }
    import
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
        "SELECT * FROM ledger.wealth ORDER BY total, \"Name\" COLLATE \"C\"",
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
    let exotic = "CREATE TABLE places (spot cid); INSERT INTO places VALUES ('1');
                  CREATE INDEX by_tag ON ledger.customers USING gist (to_tsvector('tamil', email));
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

#[test]
fn the_manuals_way_out_keeps_owners_and_settings() {
    let (postgres, cluster) = (Postgres::start(), start("--nodes 1"));
    rows(
        &mut cluster.connect(0),
        "CREATE ROLE staff; CREATE USER clerk IN ROLE staff; ALTER DATABASE tidepool SET TimeZone = 'Asia/Tokyo';
         CREATE FUNCTION who() RETURNS text SECURITY DEFINER RETURN current_user; ALTER FUNCTION who OWNER TO clerk",
    );
    for dump in ["pg_dumpall --roles-only", "pg_dump --create tidepool"] {
        let line = format!("{dump} | psql -X -v ON_ERROR_STOP=1 {}", postgres.url("postgres"));
        succeed(cluster.command("bash").args(["-o", "pipefail", "-c", &line]));
    }
    let kept = "SELECT who(), pg_has_role('clerk', 'staff', 'MEMBER'), current_setting('TimeZone')";
    assert_eq!(rows(&mut postgres.connect("tidepool"), kept), ["clerk|t|Asia/Tokyo"]);
}

/// One of each kind of change that a source's log can hold.
fn change(number: u32) -> String {
    let (account, customer) = (1 + number * 37 % 5000, 10 + number % 400);
    match number % 8 {
        0 => {
            format!("UPDATE ledger.accounts SET balance = balance + 1 WHERE id IN ({account}, 70)")
        }
        1 => format!("INSERT INTO ledger.accounts (customer, balance) VALUES (1, {number})"),
        2 => format!(
            "UPDATE ledger.customers SET email = NULL WHERE email = 'passed on';
             UPDATE ledger.customers SET email = 'passed on' WHERE id = {customer}"
        ),
        3 => format!("DELETE FROM ledger.customers WHERE id = {customer} AND id % 5 = 0"),
        4 => format!("UPDATE papers SET version = version + 1, id = id + {}", number % 3),
        5 => {
            "INSERT INTO notes SELECT NULL, '2002-02-02', E'tab\\there' FROM generate_series(1, 2);
              DELETE FROM notes WHERE ctid = (SELECT min(ctid) FROM notes WHERE at = '2002-02-02')"
                .to_owned()
        }
        6 => format!("TRUNCATE empty; INSERT INTO empty VALUES ({number}, 1), (0, 2)"),
        _ => format!("UPDATE wide SET padding = 'moved' WHERE id = {}", number * 7919 % 70_000),
    }
}

#[test]
fn a_live_database_moves_in_through_interruptions_of_all_three() {
    let (postgres, cluster) = (postgres_with_bank(), start("--nodes 2"));
    let admin = &mut postgres.connect("postgres");
    rows(
        admin,
        "CREATE TABLE papers AS SELECT 1 AS id, 1 AS version, string_agg(md5(n::text), '') AS body
         FROM generate_series(1, 2000) n; ALTER TABLE papers ADD PRIMARY KEY (id);
         CREATE TABLE wide AS SELECT id, repeat('x', 700) AS padding FROM generate_series(1, 70000) id;
         ALTER TABLE wide ADD PRIMARY KEY (id); CREATE USER clerk; GRANT SELECT ON papers TO clerk;
         CREATE ROLE auditors ROLE clerk; GRANT SELECT ON wide TO auditors; CREATE USER fired",
    );
    rows(admin, "ALTER SYSTEM SET wal_level = logical");
    postgres.restart();
    let follow = |more: &[&str]| {
        let mut command = import(&cluster, &postgres);
        command.args(["--follow", "--jobs", "2"]).args(more);
        command
    };
    let keyless = "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND oid >= 16384
        AND oid NOT IN (SELECT indrelid FROM pg_index WHERE indisprimary)";
    for _ in rows(&mut postgres.connect("postgres"), keyless) {
        let errors = fail(&mut follow(&[]));
        let remedy = errors.rsplit("; run ").next().unwrap();
        assert!(remedy.contains("REPLICA IDENTITY FULL"), "{errors}");
        rows(&mut postgres.connect("postgres"), remedy);
    }

    let changes = std::sync::Arc::new(AtomicU32::new(0));
    let (url, count) = (postgres.url("postgres"), changes.clone());
    // The application goes on until it is told that the database is read-only.
    let application = std::thread::spawn(move || {
        for _ in 0..6000 {
            let Ok(mut client) = Client::connect(&url, tidepool_testbed::postgres::NoTls) else {
                std::thread::sleep(std::time::Duration::from_millis(20));
                continue;
            };
            let mut outcomes = std::iter::repeat_with(|| {
                std::thread::sleep(std::time::Duration::from_millis(2));
                client.batch_execute(&change(count.fetch_add(1, Relaxed))).err()
            });
            if outcomes
                .find_map(|error| error)
                .unwrap()
                .code()
                .is_some_and(|it| it.code() == "25006")
            {
                return;
            }
        }
    });
    let wait_until_following = |run: &mut Background| {
        let goal = changes.load(Relaxed) + 50;
        for _ in 0..200 {
            let line = run.error_line();
            eprintln!("{line}");
            if line.starts_with("Following") && changes.load(Relaxed) > goal {
                return;
            }
        }
        panic!("it does not get to following");
    };

    let (run, watcher) = (Background::start(&mut follow(&[])), &mut cluster.connect(1));
    eventually("a piece is copied", || watcher.query_one("SELECT FROM wide LIMIT 1", &[]).is_ok());
    drop(run);
    let mut run = Background::start(&mut follow(&[]));
    wait_until_following(&mut run);
    postgres.restart();
    wait_until_following(&mut run);
    cluster.kill("node0");
    cluster.up();
    wait_until_following(&mut run);
    rows(&mut postgres.connect("postgres"), "ALTER USER clerk PASSWORD 'late'");
    rows(&mut postgres.connect("postgres"), "REVOKE auditors FROM clerk; DROP USER fired");

    let report = succeed(&mut follow(&["--cut-over"]));
    eprint!("{report}");
    assert!(report.contains("Cut over in") && run.finish().contains("another run's"), "{report}");
    application.join().unwrap();
    let (old, new) = (&mut postgres.connect("postgres"), &mut cluster.connect(1));
    assert_eq!(rows(old, "SELECT count(*) FROM pg_replication_slots"), ["0"]);
    let rest =
        "SET default_transaction_read_only = off; TABLE papers; SELECT * FROM empty ORDER BY b;
                SELECT count(*), sum(id * length(padding)) FROM wide";
    assert_eq!(rows(old, rest), rows(new, rest));
    rows(old, REOPEN);
    assert_alike(old, new);
    let clerk =
        cluster.config(0).user("clerk").password("late").connect(tidepool_testbed::postgres::NoTls);
    let clerk = &mut clerk.unwrap();
    assert_eq!(rows(clerk, "SELECT count(*) FROM papers"), ["1"]);
    assert_eq!(sqlstate(clerk, "TABLE wide"), "42501");
}

#[test]
fn a_partitioned_tables_keys_are_dropped_as_pg_restore_cleans_them() {
    let (postgres, cluster) = (Postgres::start(), start("--nodes 1"));
    for side in [&mut postgres.connect("postgres"), &mut cluster.connect(0)] {
        rows(
            side,
            "CREATE TABLE accounts (id int PRIMARY KEY);
             CREATE TABLE legs (id int PRIMARY KEY REFERENCES accounts, n int, UNIQUE (n, id)) PARTITION BY LIST (id);
             CREATE TABLE rest PARTITION OF legs DEFAULT; INSERT INTO accounts VALUES (1); INSERT INTO legs VALUES (1, 1)",
        );
        for key in ["legs_pkey", "legs_n_id_key", "legs_id_fkey", "IF EXISTS missing"] {
            rows(side, &format!("ALTER TABLE ONLY legs DROP CONSTRAINT {key}"));
        }
        let sql = "INSERT INTO rest VALUES (1, 1), (2, 2); SELECT id FROM legs ORDER BY 1";
        assert_eq!(rows(side, sql), ["1", "1", "2"]);
    }
}
