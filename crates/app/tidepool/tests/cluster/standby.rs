//! A second site that follows the first through an archive, and takes over.

use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use tidepool_testbed::{
    Background, Client, Cluster, Ports, Relay, eventually, fail, rows, sqlstate, succeed,
};

use crate::backups::{BOOKS, follow, wait_for_the_archive};
use crate::clients::client;
use crate::{Load, start, start_with_bank};

/// Transfers only move money.
const TOTAL: &str =
    "SELECT (SELECT sum(balance) FROM accounts) + (SELECT sum(balance) FROM fee_accounts)";

pub fn eventually_has(client: &mut Client, sql: &str, expected: &[String]) {
    eventually(sql, || client.simple_query(sql).is_ok() && rows(client, sql) == expected);
}

/// A server that speaks S3, and the key that the archive in it is encrypted with.
pub struct Bucket {
    pub address: String,
    pub archive: PathBuf,
    key: PathBuf,
    _server: (Background, Ports),
}

impl Bucket {
    pub fn start(site: &Cluster) -> Bucket {
        let (disk, key, ports) =
            (site.scratch().join("s3"), site.scratch().join("key"), Ports::reserve());
        std::fs::create_dir_all(disk.join("ledger")).unwrap();
        std::fs::write(&key, "k".repeat(32)).unwrap();
        std::fs::set_permissions(&key, PermissionsExt::from_mode(0o600)).unwrap();
        let port = ports.first;
        let line =
            format!("s3s-fs --host 127.0.0.1 --port {port} --access-key bank --secret-key vault");
        let server = Background::start(client(site, &line).arg(&disk));
        let address = format!("127.0.0.1:{port}");
        eventually("the S3 server listens", || TcpStream::connect(&address).is_ok());
        Bucket { address, archive: disk.join("ledger/archive"), key, _server: (server, ports) }
    }

    /// Ends a command with the archive, which it reaches at `address`.
    pub fn by(&self, address: &str, mut command: Command) -> Command {
        command.arg("s3://ledger/archive").env("AWS_ENDPOINT", format!("http://{address}"));
        command.env("AWS_ACCESS_KEY_ID", "bank").env("AWS_SECRET_ACCESS_KEY", "vault");
        command.env("TIDEPOOL_BACKUP_KEY_FILE", &self.key);
        command
    }
}

#[test]
fn a_standby_catches_up_after_a_long_outage_of_the_place() {
    let (first, second) = (start_with_bank("--nodes 2", 1000), start("--nodes 1"));
    let bucket = Bucket::start(&second);
    let link = Relay::to(&bucket.address);
    let mut backup = bucket.by(&link.address(), first.tidepool(&["backup", "--follow", "--to"]));
    let mut backup = Background::start(&mut backup);
    backup.output_line();
    let mut standby = bucket.by(&bucket.address, second.tidepool(&["standby", "--from"]));
    let mut standby = Background::start(&mut standby);
    standby.output_line();

    link.cut();
    let mut load = Load::start(&first, "--clients 4 --seconds 33 --hot 50 --rate 50");
    load.wait_for_progress();
    first.kill("node1");
    load.finish();
    link.heal();
    eventually_has(&mut second.connect(0), BOOKS, &rows(&mut first.connect(0), BOOKS));
}

#[test]
fn a_backup_that_dies_while_its_place_is_out_of_reach_leaves_no_gap() {
    let (first, second) = (start_with_bank("--nodes 2", 1000), start("--nodes 1"));
    let bucket = Bucket::start(&second);
    let link = Relay::to(&bucket.address);
    let follow = |address: &str| {
        let command = first.tidepool(&["backup", "--follow", "--to"]);
        let mut backup = Background::start(&mut bucket.by(address, command));
        backup.output_line();
        backup
    };
    let mut backup = follow(&link.address());
    link.cut();
    Load::start(&first, "--clients 4 --seconds 1 --hot 50").finish();
    while !backup.error_line().contains("commits wait in the cluster's spool") {}
    eventually("commits are spooled", || first.metric("tidepool_spool_bytes") > 0.0);
    drop(backup);

    let backup = follow(&bucket.address);
    backup.terminate();
    backup.finish();
    assert_eq!(std::fs::read_dir(&bucket.archive).unwrap().count(), 1, "the series goes on");
    succeed(&mut bucket.by(&bucket.address, second.tidepool(&["restore", "--from"])));
    assert_eq!(rows(&mut second.connect(0), BOOKS), rows(&mut first.connect(0), BOOKS));
}

#[test]
fn a_standby_behind_a_slow_link_takes_over_with_exactly_what_it_says() {
    let (first, second) = (start_with_bank("--nodes 2", 5000), start("--nodes 2"));
    let bucket = Bucket::start(&second);
    let (near, link) = (&bucket.address, Relay::slow(&bucket.address, Duration::from_millis(40)));
    let by = |address: &str, command| bucket.by(address, command);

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
    let mut keyless = by(near, second.tidepool(&["standby", "--from"]));
    assert!(fail(keyless.env_remove("TIDEPOOL_BACKUP_KEY_FILE")).contains("needs its --key-file"));
    let mut standby = Background::start(&mut by(near, second.tidepool(&["standby", "--from"])));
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

    let report = succeed(&mut by(near, second.tidepool(&["promote", "--from"])));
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

#[test]
fn a_reader_holds_up_neither_a_standby_nor_its_promotion() {
    let (first, second) = (start("--nodes 1"), start("--nodes 2"));
    let (archive, admin) = (tempfile::tempdir().unwrap(), &mut first.connect(0));
    rows(admin, "CREATE TABLE ledger (id int); CREATE TABLE other (id int)");
    let mut backup = follow(&first, archive.path());
    backup.output_line();
    let stand_by = |delay| {
        let mut command = second.tidepool(&["standby", "--max-delay", delay, "--from"]);
        let mut standby = Background::start(command.arg(archive.path()));
        standby.output_line();
        standby
    };
    let reading = |table| {
        let mut reader = second.connect(1);
        rows(&mut reader, &format!("BEGIN; TABLE {table}"));
        reader
    };

    let standby = stand_by("1s");
    let (mut obstacle, mut bystander) = (reading("ledger"), reading("other"));
    rows(admin, "ALTER TABLE ledger ADD memo text; INSERT INTO ledger VALUES (1, 'first')");
    eventually_has(&mut second.connect(0), "SELECT memo FROM ledger", &["first".into()]);
    assert!(obstacle.simple_query("COMMIT").is_err());
    // What lets readers go on at the first site does so here.
    rows(admin, "CREATE INDEX CONCURRENTLY ON other ((1))");
    rows(admin, "ANALYZE; COMMENT ON TABLE other IS 'read'; GRANT SELECT ON other TO PUBLIC");
    eventually_has(
        &mut second.connect(0),
        "SELECT obj_description('other'::regclass)",
        &["read".into()],
    );
    rows(&mut bystander, "TABLE other; COMMIT");
    drop(standby);

    let (_standby, _obstacle) = (stand_by("1h"), reading("ledger"));
    rows(admin, "ALTER TABLE ledger RENAME memo TO note");
    let watcher = &mut second.connect(0);
    eventually("it waits", || !rows(watcher, "TABLE tidepool_lock_waits").is_empty());
    succeed(&mut second.tidepool(&["promote"]));
    assert_eq!(rows(&mut second.connect(0), "SELECT note FROM ledger"), ["first"]);
}
