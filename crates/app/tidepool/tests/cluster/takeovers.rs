//! A standby shows only what the first site had, and is promoted only with all that it could have.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tidepool_testbed::{Background, Cluster, eventually, fail, rows, succeed};

use crate::archives::{followed, stop};
use crate::backups::restore;
use crate::standby::eventually_has;
use crate::start;

/// Returns once it serves reads.
pub fn standing_by(cluster: &Cluster, from: &Path) -> Background {
    let mut command = cluster.tidepool(&["standby", "--max-delay", "1h", "--from"]);
    let mut standby = Background::start(command.arg(from));
    standby.output_line();
    standby
}

fn two_sites(schema: &str) -> (Cluster, Cluster, PathBuf) {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    rows(&mut first.connect(0), schema);
    let archive = first.scratch().join("archive");
    (first, second, archive)
}

#[test]
fn increments_that_no_owner_would_admit_together_are_applied() {
    let (first, second, archive) = two_sites(
        "CREATE TABLE accounts (id int PRIMARY KEY, day int, spent bigint, debt numeric);
         INSERT INTO accounts VALUES (1, 1, 100, 0), (2, 1, 100, -9e23)",
    );
    let (backup, _standby) = (followed(&first, &archive), standing_by(&second, &archive));
    let teller = &mut first.connect(0);
    backup.pause();
    for _ in 0..2 {
        rows(teller, "UPDATE accounts SET day = day + 1, spent = 0 WHERE id = 1");
        rows(teller, "UPDATE accounts SET spent = spent + 25 WHERE id = 1");
        rows(teller, "UPDATE accounts SET debt = debt + 9e23 WHERE id = 2");
    }
    backup.resume();
    stop(backup);
    let expected = rows(teller, "TABLE accounts");
    assert_eq!(rows(&mut restore(&archive, &[]).connect(0), "TABLE accounts"), expected);
    succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert_eq!(rows(&mut second.connect(0), "TABLE accounts"), expected);
}

#[test]
fn what_is_spilled_to_a_new_table_arrives_with_its_commit() {
    let (first, second, archive) =
        two_sites("CREATE TABLE refilled (id int PRIMARY KEY, memo text)");
    let writer = &mut first.connect(0);
    let fill = |table| {
        format!("INSERT INTO {table} SELECT n, repeat('x', 400) FROM generate_series(1, 30000) n")
    };
    // The first is spilled before the standby's first copy, and the second after it.
    rows(writer, "SET tidepool.transaction_memory = '64kB'");
    rows(writer, &format!("BEGIN; TRUNCATE refilled; {}", fill("refilled")));
    let _tools = (followed(&first, &archive), standing_by(&second, &archive));
    rows(writer, &format!("CREATE TABLE fresh (LIKE refilled INCLUDING ALL); {}", fill("fresh")));
    rows(writer, "COMMIT");
    let reader = &mut second.connect(0);
    eventually("the commit arrives", || reader.simple_query("TABLE fresh LIMIT 0").is_ok());
    let counts = "SELECT count(*) FROM refilled UNION ALL SELECT count(*) FROM fresh";
    assert_eq!(rows(reader, counts), ["30000", "30000"]);
}

#[test]
fn a_standby_is_not_backed_up_and_not_promoted_from_a_place_that_lacks_its_series() {
    let (first, second, archive) = two_sites("CREATE TABLE payments (id int)");
    let backup = followed(&first, &archive);
    drop(standing_by(&second, &archive));
    rows(&mut first.connect(0), "INSERT INTO payments VALUES (1)");
    stop(backup);

    let unmounted = tempfile::tempdir().unwrap();
    let refusal = fail(second.tidepool(&["backup", "--to"]).arg(unmounted.path()));
    assert!(refusal.contains("is a standby"), "{refusal}");
    for command in ["promote", "standby"] {
        let refusal = fail(second.tidepool(&[command, "--from"]).arg(unmounted.path()));
        assert!(refusal.contains("Is it the right repository"), "{refusal}");
    }
    succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert_eq!(rows(&mut second.connect(0), "TABLE payments"), ["1"]);
    succeed(second.tidepool(&["backup", "--to"]).arg(unmounted.path()));
}

#[test]
fn a_standby_takes_the_series_that_is_followed_and_tells_of_a_later_one() {
    let (first, second, archive) = two_sites("CREATE TABLE payments (id int)");
    let (teller, once) =
        (&mut first.connect(0), || succeed(first.tidepool(&["backup", "--to"]).arg(&archive)));
    let backup = followed(&first, &archive);
    backup.pause();
    once();
    let _standby = standing_by(&second, &archive);
    backup.resume();
    rows(teller, "INSERT INTO payments VALUES (1)");
    eventually_has(&mut second.connect(0), "TABLE payments", &["1".into()]);

    stop(backup);
    rows(teller, "INSERT INTO payments VALUES (2)");
    once();
    let refusal = fail(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert!(refusal.contains("goes further than this standby"), "{refusal}");
    succeed(&mut second.tidepool(&["promote"]));
}

#[test]
fn ddl_on_a_partition_waits_for_those_who_read_it_through_an_ancestor() {
    let (first, second, archive) = two_sites(
        "CREATE TABLE entries (year int, amount int) PARTITION BY LIST (year);
         CREATE TABLE recent PARTITION OF entries DEFAULT PARTITION BY LIST (year);
         CREATE TABLE one PARTITION OF recent FOR VALUES IN (1);
         CREATE TABLE two PARTITION OF recent FOR VALUES IN (2);
         CREATE TABLE three (LIKE entries);
         INSERT INTO entries VALUES (1, 100), (2, 10); INSERT INTO three VALUES (3, 1)",
    );
    let _tools = (followed(&first, &archive), standing_by(&second, &archive));
    let (reader, watcher) = (&mut second.connect(0), &mut second.connect(0));
    let total = "SELECT sum(amount) FROM entries";
    for ddl in [
        "ALTER TABLE recent ATTACH PARTITION three FOR VALUES IN (3)",
        "CREATE TABLE four PARTITION OF recent FOR VALUES IN (4); INSERT INTO entries VALUES (4, 7)",
        "TRUNCATE one",
        "ALTER TABLE recent DETACH PARTITION two",
        "DROP TABLE three",
    ] {
        let before = rows(reader, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {total}"));
        let after = rows(&mut first.connect(0), &format!("{ddl}; {total}"));
        eventually("it waits, or passes", || {
            assert_eq!(rows(reader, total), before, "{ddl}");
            !rows(watcher, "TABLE tidepool_lock_waits").is_empty()
        });
        rows(reader, "COMMIT");
        eventually_has(reader, total, &after);
    }
}

#[test]
fn a_turn_that_waits_for_a_reader_is_not_taken_for_lost() {
    let (first, second, archive) = two_sites("CREATE TABLE ledger (id int)");
    let (_backup, standby) = (followed(&first, &archive), standing_by(&second, &archive));
    let (reader, watcher) = (&mut second.connect(0), &mut second.connect(0));
    rows(reader, "BEGIN; TABLE ledger");
    rows(&mut first.connect(0), "ALTER TABLE ledger ADD memo text");
    let mut waits = || rows(watcher, "TABLE tidepool_lock_waits").len();
    eventually("it waits", || waits() == 1);
    // Past the time that a silent node is given, the turn has not been sent again.
    std::thread::sleep(Duration::from_secs(23));
    assert_eq!(waits(), 1);
    drop(standby);
    eventually("it is given up with its command", || waits() == 0);
}

#[test]
fn a_promotion_needs_consent_while_the_first_site_is_in_use() {
    let (first, second, archive) = two_sites("CREATE TABLE payments (id serial PRIMARY KEY)");
    let _tools = (followed(&first, &archive), standing_by(&second, &archive));
    let mut teller = first.connect(0);
    std::thread::spawn(move || {
        while teller
            .batch_execute("INSERT INTO payments DEFAULT VALUES; SELECT pg_sleep(0.02)")
            .is_ok()
        {}
    });
    let refusal = fail(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert!(refusal.contains("keep reaching the archive"), "{refusal}");
    assert_eq!(rows(&mut second.connect(0), "SELECT pg_is_in_recovery()"), ["t"]);
    succeed(second.tidepool(&["promote", "--accept-loss", "--from"]).arg(&archive));
}

#[test]
fn commits_beyond_a_gap_are_given_up_only_with_consent() {
    let (first, second, archive) = two_sites("CREATE TABLE payments AS SELECT 1");
    let backup = followed(&first, &archive);
    drop(standing_by(&second, &archive));
    stop(backup);
    rows(&mut first.connect(0), "INSERT INTO payments VALUES (2)");
    // As if the site had been lost before the rows of a new series were read.
    let elsewhere = first.scratch().join("elsewhere");
    stop(followed(&first, &elsewhere));
    let new = crate::backups::files(&elsewhere).pop().unwrap();
    std::fs::remove_dir_all(new.join("manifests")).unwrap();
    std::fs::rename(&new, archive.join(new.file_name().unwrap())).unwrap();

    for command in [&["restore", "--dry-run"][..], &["promote"]] {
        let refusal = fail(second.tidepool(command).arg("--from").arg(&archive));
        assert!(refusal.contains("--accept-loss"), "{refusal}");
        assert_eq!(rows(&mut second.connect(0), "SELECT pg_is_in_recovery()"), ["t"]);
        succeed(second.tidepool(command).args(["--accept-loss", "--from"]).arg(&archive));
    }
    assert_eq!(rows(&mut second.connect(0), "TABLE payments"), ["1"]);
}
