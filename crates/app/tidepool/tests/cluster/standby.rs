//! A second site that follows the first through an archive, and takes over.

use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use tidepool_testbed::{
    Background, Client, Ports, Relay, eventually, fail, rows, sqlstate, succeed,
};

use crate::backups::{BOOKS, follow, wait_for_the_archive};
use crate::clients::client;
use crate::{Load, start, start_with_bank};

/// Transfers only move money.
const TOTAL: &str =
    "SELECT (SELECT sum(balance) FROM accounts) + (SELECT sum(balance) FROM fee_accounts)";

fn eventually_has(client: &mut Client, sql: &str, expected: &[String]) {
    eventually(sql, || client.simple_query(sql).is_ok() && rows(client, sql) == expected);
}

#[test]
fn a_standby_behind_a_slow_link_takes_over_with_exactly_what_it_says() {
    let (first, second) = (start_with_bank("--nodes 2", 5000), start("--nodes 2"));
    let (disk, key, ports) =
        (second.scratch().join("s3"), second.scratch().join("key"), Ports::reserve());
    std::fs::create_dir_all(disk.join("ledger")).unwrap();
    std::fs::write(&key, "k".repeat(32)).unwrap();
    std::fs::set_permissions(&key, PermissionsExt::from_mode(0o600)).unwrap();
    let s3 = format!(
        "s3s-fs --host 127.0.0.1 --port {} --access-key bank --secret-key vault",
        ports.first
    );
    let (_s3, near) =
        (Background::start(client(&second, &s3).arg(&disk)), format!("127.0.0.1:{}", ports.first));
    eventually("the S3 server listens", || TcpStream::connect(&near).is_ok());
    let link = Relay::slow(&near, Duration::from_millis(40));
    let by = |address: &str, mut command: Command| {
        command.arg("s3://ledger/archive").env("AWS_ENDPOINT", format!("http://{address}"));
        command.env("AWS_ACCESS_KEY_ID", "bank").env("AWS_SECRET_ACCESS_KEY", "vault");
        command.env("TIDEPOOL_BACKUP_KEY_FILE", &key);
        command
    };

    let teller = &mut first.connect(0);
    let total = rows(teller, TOTAL);
    rows(teller, "CREATE TABLE ticks (n serial PRIMARY KEY)");
    let mut load = Load::start(&first, "--clients 8 --seconds 600 --hot 50 --rate 500");
    load.wait_for_progress();
    let mut backup = Background::start(&mut by(
        &link.address(),
        first.tidepool(&["backup", "--follow", "--to"]),
    ));
    backup.output_line();
    let mut keyless = by(&near, second.tidepool(&["standby", "--from"]));
    assert!(fail(keyless.env_remove("TIDEPOOL_BACKUP_KEY_FILE")).contains("needs its --key-file"));
    let mut standby = Background::start(&mut by(&near, second.tidepool(&["standby", "--from"])));
    standby.output_line();

    let reader = &mut second.connect(0);
    assert_eq!(rows(reader, "SELECT pg_is_in_recovery()"), ["t"]);
    assert_eq!(sqlstate(reader, "DELETE FROM ticks"), "25006");
    assert_eq!(sqlstate(reader, "BEGIN READ WRITE"), "0A000");
    assert!(succeed(&mut second.tidepool(&["status"])).contains("A standby"));
    // When each began, and when it had been acknowledged.
    let mut ticks = Vec::new();
    let mut tick = || {
        let now = "SELECT clock_timestamp()";
        let began = rows(teller, now).remove(0);
        rows(teller, "INSERT INTO ticks DEFAULT VALUES");
        ticks.push(format!("('{began}'::timestamptz, '{}'::timestamptz)", rows(teller, now)[0]));
    };
    for (count, victim) in [(20, Some("node1")), (100, None)] {
        eventually("the ticks arrive", || {
            tick();
            match reader.simple_query(TOTAL) {
                Ok(_) => assert_eq!(rows(reader, TOTAL), total),
                Err(_) => return false,
            }
            rows(reader, &format!("SELECT count(*) > {count} FROM ticks")) == ["t"]
        });
        victim.into_iter().for_each(|victim| second.kill(victim));
    }
    link.cut();
    (0..20).for_each(|_| tick());
    drop((load, backup));

    let report = succeed(&mut by(&near, second.tidepool(&["promote", "--from"])));
    assert!(standby.finish().contains("has been promoted"));
    let [time, until] =
        [1, 2].map(|line| report.lines().nth(line).unwrap().rsplit(' ').next().unwrap());
    let heir = &mut second.connect(0);
    let bounds = format!(
        "SELECT (SELECT count(*) FROM ticks) BETWEEN count(*) FILTER (WHERE done < '{time}')
            AND count(*) FILTER (WHERE began <= '{until}'), (SELECT count(*) FROM ticks) < count(*)
         FROM (VALUES {}) sent (began, done)",
        ticks.join(", ")
    );
    assert_eq!(rows(heir, &bounds), ["t|t"], "{report}");
    rows(heir, "INSERT INTO ticks DEFAULT VALUES; CREATE TABLE more (n int)");
    second.up();
    Load::start(&second, "--clients 4 --seconds 1").finish();
    succeed(&mut second.tidepool(&["check"]));
}

#[test]
fn a_standby_follows_ddl_and_loads_through_its_own_restarts() {
    let (first, second) = (start_with_bank("--nodes 2", 1000), start("--nodes 2"));
    let (archive, admin, loader) =
        (tempfile::tempdir().unwrap(), &mut first.connect(0), &mut first.connect(1));
    let many = "SELECT n, repeat('x', 100) AS padding FROM generate_series(1, 30000) n";
    // Both are under way when the standby gets its first copy.
    rows(loader, &format!("BEGIN; CREATE TABLE early AS {many}"));
    rows(
        admin,
        "CREATE TEMP TABLE scratch (id int PRIMARY KEY, n int); INSERT INTO scratch VALUES (1, 0)",
    );
    let mut backup = follow(&first, archive.path());
    backup.output_line();
    let stand_by = || {
        let mut standby =
            Background::start(second.tidepool(&["standby", "--from"]).arg(archive.path()));
        standby.output_line();
        standby
    };
    let mut standby = stand_by();
    let reader = &mut second.connect(1);
    rows(loader, "COMMIT");
    for (change, question) in [
        ("UPDATE scratch SET n = n + 1 WHERE id = 1", "SELECT count(*) FROM early"),
        (
            "CREATE INDEX ON early (n)",
            "SELECT count(*) FROM pg_index WHERE indisvalid AND indrelid = 'early'::regclass",
        ),
        (
            "ALTER TABLE early ALTER n TYPE bigint USING n * 2",
            "SELECT sum(n) FROM early WHERE n < 99",
        ),
        (&format!("DROP TABLE early; CREATE TABLE late AS {many}"), "SELECT sum(n) FROM late"),
        (
            "SET tidepool.transaction_memory = '64kB'; UPDATE late SET n = -n WHERE n < 3000",
            "SELECT sum(n) FROM late",
        ),
    ] {
        rows(admin, change);
        drop(standby);
        standby = stand_by();
        eventually_has(reader, question, &rows(admin, question));
    }
    // Its intents reach the standby, but its commit never does.
    rows(loader, "SET tidepool.transaction_memory = '64kB'");
    rows(loader, "BEGIN; DELETE FROM late WHERE n < 0");
    Load::start(&first, "--clients 4 --seconds 1").finish();
    wait_for_the_archive(archive.path());
    drop(standby);
    succeed(second.tidepool(&["promote", "--from"]).arg(archive.path()));
    assert_eq!(rows(&mut second.connect(0), BOOKS), rows(admin, BOOKS));
    let claim = "WITH gone AS (DELETE FROM late WHERE n < 0 RETURNING n) SELECT count(*) FROM gone";
    assert_eq!(rows(&mut second.connect(0), claim), ["2999"]);
    succeed(&mut second.tidepool(&["check"]));
    assert!(fail(&mut first.tidepool(&["promote"])).contains("not a standby"));
}
