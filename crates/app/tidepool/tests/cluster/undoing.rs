//! Undoing one mistake: a restore of some tables, and a standby that stays behind.

use std::time::{Duration, Instant};

use tidepool_testbed::{Background, Client, Cluster, fail, rows, succeed};

use crate::archives::{now, stop};
use crate::backups::{files, follow, restore, wait_for_the_archive};
use crate::standby::eventually_has;
use crate::{Load, start, start_with_bank};

#[test]
fn a_table_comes_back_as_it_was_before_a_mistake_and_the_others_are_empty() {
    let (cluster, archive) = (start_with_bank("--nodes 2", 5000), tempfile::tempdir().unwrap());
    let admin = &mut cluster.connect(0);
    rows(
        admin,
        r#"CREATE SCHEMA "Fees";
           CREATE TABLE "Fees".due (id serial, month int, owed int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
           CREATE TABLE early PARTITION OF "Fees".due FOR VALUES IN (1, 2) PARTITION BY HASH (id);
           CREATE TABLE all_early PARTITION OF early FOR VALUES WITH (MODULUS 1, REMAINDER 0);
           CREATE TABLE late PARTITION OF "Fees".due DEFAULT;
           CREATE INDEX ON "Fees".due (owed);
           CREATE TABLE due (note text);
           INSERT INTO "Fees".due (month, owed) SELECT n % 4, n FROM generate_series(1, 3000) n"#,
    );
    let mut load = Load::start(&cluster, "--clients 8 --seconds 3 --hot 50 --rate 1000");
    load.wait_for_progress();
    let mut backup = follow(&cluster, archive.path());
    backup.output_line();
    load.finish();
    rows(admin, r#"UPDATE "Fees".due SET owed = owed + 5 WHERE id % 3 = 0"#);
    let wanted = r#"SELECT count(*), sum(id * owed) FROM "Fees".due;
                    SELECT id FROM "Fees".due WHERE owed = 8 ORDER BY id; SELECT sum(id * balance) FROM accounts"#;
    let before = rows(admin, wanted);
    // It spills to a table that is restored, and to one that is not.
    rows(
        &mut cluster.connect(1),
        r#"BEGIN; SET LOCAL tidepool.transaction_memory = '64kB'; UPDATE "Fees".due SET owed = 0;
           INSERT INTO public.due SELECT repeat('x', 100) FROM generate_series(1, 5000); PREPARE TRANSACTION 'undecided'"#,
    );
    wait_for_the_archive(archive.path());
    let moment = now();
    rows(admin, "ROLLBACK PREPARED 'undecided'");
    rows(admin, r#"DROP TABLE "Fees".due; DELETE FROM transfers"#);
    wait_for_the_archive(archive.path());
    drop(backup);

    let refusal = |arguments: &[&str]| {
        fail(
            cluster
                .tidepool(&["restore", "--dry-run", "--from"])
                .arg(archive.path())
                .args(arguments),
        )
    };
    assert!(refusal(&["--table", r#""Fees".due"#]).contains("has no table Fees.due"));
    assert!(refusal(&["--table", "a b"]).contains("is no name of a table"));
    assert!(refusal(&["--at", &moment, "--table", "due"]).contains("tidepool.public.due"));

    let tables = ["--table", r#"tidepool."Fees".due"#, "--table", "ACCOUNTS", "--at", &moment];
    let restored = restore(archive.path(), &tables);
    let client = &mut restored.connect(1);
    assert_eq!(rows(client, wanted), before);
    let others = "TABLE transfers; TABLE public.due; SELECT gid FROM pg_prepared_xacts";
    assert_eq!(rows(client, others), [""; 0]);
    rows(client, r#"UPDATE "Fees".due SET owed = 1; INSERT INTO public.due VALUES ('new')"#);
    let drawn = rows(client, r#"INSERT INTO "Fees".due (month) VALUES (1) RETURNING id > 3000"#);
    assert_eq!(drawn, ["t"]);
    succeed(&mut restored.tidepool(&["check"]));
}

#[test]
fn the_files_of_other_tables_are_not_read() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    rows(
        &mut cluster.connect(0),
        "CREATE TABLE small AS SELECT 7 AS n;
         CREATE TABLE large AS SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 40000) n;
         CREATE TABLE last AS SELECT 8 AS n",
    );
    succeed(cluster.tidepool(&["backup", "--jobs", "1", "--to"]).arg(archive.path()));
    let row_files = files(&files(archive.path())[0].join("rows"));
    assert!(row_files.len() >= 4, "{row_files:?}");
    row_files[1..row_files.len() - 1].iter().for_each(|it| std::fs::remove_file(it).unwrap());

    let restored = restore(archive.path(), &["--table", "small", "--table", "last"]);
    assert_eq!(rows(&mut restored.connect(0), "TABLE small; TABLE last; TABLE large"), ["7", "8"]);
    let mut checking = cluster.tidepool(&["restore", "--dry-run", "--table", "large", "--from"]);
    assert!(fail(checking.arg(archive.path())).contains("missing"));
}

fn stand_by(site: &Cluster, archive: &std::path::Path, delay: &str) -> Background {
    let mut standby =
        Background::start(site.tidepool(&["standby", "--delay", delay, "--from"]).arg(archive));
    standby.output_line();
    standby
}

/// Returns how long after the first site began it the standby showed a change.
fn lag_of(change: &str, first: &mut Client, reader: &mut Client) -> Duration {
    let began = Instant::now();
    rows(first, change);
    eventually_has(reader, "TABLE diary", &rows(first, "TABLE diary"));
    began.elapsed()
}

#[test]
fn a_delayed_standby_keeps_the_rows_from_before_a_mistake() {
    let (first, second, archive) =
        (start("--nodes 1"), start("--nodes 1"), tempfile::tempdir().unwrap());
    let admin = &mut first.connect(0);
    rows(admin, "CREATE TABLE diary AS SELECT 1 AS n");
    let mut backup = follow(&first, archive.path());
    backup.output_line();
    let mut paired = second.tidepool(&["standby", "--paired", "--delay", "1h", "--from"]);
    assert!(fail(paired.arg(archive.path())).contains("can't have a --delay"));

    let (standby, delay) = (stand_by(&second, archive.path(), "4s"), Duration::from_secs(4));
    let reader = &mut second.connect(0);
    assert!(lag_of("UPDATE diary SET n = 2", admin, reader) >= delay);
    drop(standby);

    let _standby = stand_by(&second, archive.path(), "1 day");
    rows(admin, "DELETE FROM diary");
    wait_for_the_archive(archive.path());
    succeed(&mut second.tidepool(&["promote"]));
    assert_eq!(rows(&mut second.connect(0), "TABLE diary"), ["2"]);
}

#[test]
fn a_delayed_standby_does_not_cross_a_gap_early() {
    let (first, second, archive) =
        (start("--nodes 1"), start("--nodes 1"), tempfile::tempdir().unwrap());
    let admin = &mut first.connect(0);
    rows(admin, "CREATE TABLE diary AS SELECT 1 AS n");
    let mut backup = follow(&first, archive.path());
    backup.output_line();
    stop(backup);
    succeed(first.tidepool(&["backup", "--retire", "--to"]).arg(archive.path()));
    // It looks for another folder every ten seconds.
    let (_standby, delay) = (stand_by(&second, archive.path(), "18s"), Duration::from_secs(18));

    let began = Instant::now();
    rows(admin, "UPDATE diary SET n = 2");
    let _backup = follow(&first, archive.path());
    eventually_has(&mut second.connect(0), "TABLE diary", &["2".to_owned()]);
    assert_eq!(files(archive.path()).len(), 2);
    assert!(began.elapsed() >= delay);
}
