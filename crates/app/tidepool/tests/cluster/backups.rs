//! Backups under load and through failures, and what a restore makes of them.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tidepool_testbed::{Background, Cluster, Relay, eventually, fail, rows, sqlstate, succeed};

use crate::{Load, TIDEPOOL, start, start_with_bank};

/// Differs if any balance or transfer does.
pub const BOOKS: &str =
    "SELECT count(*), sum(id * amount) FROM transfers; SELECT sum(id * balance) FROM accounts";

pub fn follow(cluster: &Cluster, to: &Path) -> Background {
    Background::start(
        cluster.tidepool(&["backup", "--follow", "--mib-per-second", "2", "--to"]).arg(to),
    )
}

pub fn restore(from: &Path, arguments: &[&str]) -> Cluster {
    let cluster = start("--nodes 2");
    succeed(cluster.tidepool(&["restore", "--from"]).arg(from).args(arguments));
    cluster
}

pub fn files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect();
    files.sort();
    files
}

/// Returns once a segment that began after this call has been stored.
pub fn wait_for_the_archive(archive: &Path) {
    let count = || files(&files(archive).last().unwrap().join("log")).len();
    let before = count();
    eventually("two more segments are archived", || count() >= before + 3);
}

#[test]
fn a_backup_under_load_outlives_all_stores() {
    let (cluster, archive) = (start_with_bank("--nodes 3", 40_000), tempfile::tempdir().unwrap());
    let mut load = Load::start(&cluster, "--clients 12 --seconds 5 --hot 50 --rate 2000");
    load.wait_for_progress();
    succeed(cluster.tidepool(&["backup", "--mib-per-second", "2", "--to"]).arg(archive.path()));
    load.finish();
    drop(cluster);

    let restored = restore(archive.path(), &[]);
    assert_ne!(rows(&mut restored.connect(1), "SELECT count(*) FROM transfers"), ["0"]);
    succeed(&mut restored.tidepool(&["workload", "audit"]));
    Load::start(&restored, "--clients 4 --seconds 1").finish();
    succeed(&mut restored.tidepool(&["check"]));

    let again = fail(restored.tidepool(&["restore", "--from"]).arg(archive.path()));
    assert!(again.contains("restore into a new one"), "{again}");
}

#[test]
fn the_archive_misses_nothing_when_nodes_die_and_leave() {
    let (cluster, archive) = (start_with_bank("--nodes 3", 40_000), tempfile::tempdir().unwrap());
    let mut load = Load::start(&cluster, "--clients 12 --seconds 8 --hot 50 --rate 2000");
    load.wait_for_progress();
    let mut backup = follow(&cluster, archive.path());
    load.wait_for_progress();
    cluster.kill("node0");
    cluster.up();
    assert!(backup.output_line().contains("is complete"));
    cluster.terminate("node1");
    cluster.up();
    wait_for_the_archive(archive.path());
    cluster.kill("node2");
    load.finish();
    wait_for_the_archive(archive.path());
    drop(backup);

    assert_eq!(files(archive.path()).len(), 1, "the first series went on throughout");
    let restored = restore(archive.path(), &[]);
    assert_eq!(rows(&mut restored.connect(0), BOOKS), rows(&mut cluster.connect(0), BOOKS));
}

#[test]
fn the_series_goes_on_when_the_whole_cluster_restarts() {
    let (cluster, archive) = (start_with_bank("--nodes 2", 1000), tempfile::tempdir().unwrap());
    let mut backup = follow(&cluster, archive.path());
    backup.output_line();
    cluster.kill_all();
    cluster.up();
    Load::start(&cluster, "--clients 4 --seconds 1").finish();
    crate::archives::stop(backup);

    assert_eq!(files(archive.path()).len(), 1);
    let restored = restore(archive.path(), &[]);
    assert_eq!(rows(&mut restored.connect(0), BOOKS), rows(&mut cluster.connect(0), BOOKS));
}

#[test]
fn a_restore_can_stop_before_a_mistake() {
    let (cluster, archive) = (start("--nodes 2"), tempfile::tempdir().unwrap());
    let (admin, slow) = (&mut cluster.connect(0), &mut cluster.connect(1));
    rows(admin, "CREATE TABLE diary (entry text); INSERT INTO diary VALUES ('first')");
    // Its sequence's counter is written before the backup begins, and published after.
    rows(slow, "BEGIN; CREATE TABLE late (id serial PRIMARY KEY); INSERT INTO late DEFAULT VALUES");
    let mut backup = follow(&cluster, archive.path());
    backup.output_line();
    rows(slow, "COMMIT");
    rows(admin, "INSERT INTO diary VALUES ('second'); CREATE INDEX ON diary (entry)");
    rows(admin, "ALTER DATABASE tidepool SET lock_timeout = '77s'");
    wait_for_the_archive(archive.path());
    let moment = succeed(Command::new("date").args(["--utc", "+%FT%T.%NZ"]));
    rows(admin, "DROP TABLE diary");
    wait_for_the_archive(archive.path());
    drop(backup);

    let restored = restore(archive.path(), &["--at", moment.trim()]);
    let client = &mut restored.connect(1);
    assert_eq!(rows(client, "SHOW lock_timeout"), ["77s"]);
    // New rows, tables and sequence values must not take the places of restored ones.
    rows(client, "CREATE TABLE other (n integer); INSERT INTO other VALUES (1)");
    rows(&mut restored.connect(0), "INSERT INTO diary VALUES ('third')");
    rows(client, "INSERT INTO diary VALUES ('fourth'); INSERT INTO late DEFAULT VALUES");
    assert_eq!(
        rows(client, "SELECT * FROM diary ORDER BY 1"),
        ["first", "fourth", "second", "third"]
    );
    assert_eq!(rows(client, "SELECT count(*) FROM late; SELECT * FROM other"), ["2", "1"]);

    let latest = restore(archive.path(), &[]);
    assert_eq!(sqlstate(&mut latest.connect(0), "SELECT * FROM diary"), "42P01");
}

#[test]
fn a_damaged_or_incomplete_backup_is_refused() {
    let (cluster, archive) = (start_with_bank("--nodes 1", 1000), tempfile::tempdir().unwrap());
    succeed(cluster.tidepool(&["backup", "--to"]).arg(archive.path()));
    let verify = || {
        let mut command = Command::new(TIDEPOOL);
        command.args(["restore", "--dry-run", "--from"]).arg(archive.path());
        command
    };
    let refused = |expected: &str| {
        let errors = fail(&mut verify());
        assert!(errors.contains(expected), "no '{expected}' in: {errors}");
    };
    let folders = files(&files(archive.path())[0]);
    let all: Vec<_> = folders.iter().flat_map(|folder| files(folder)).collect();
    for (index, file) in all.iter().enumerate() {
        let intact = std::fs::read(file).unwrap();
        let mut flipped = intact.clone();
        flipped[intact.len() / 2] ^= 1;
        let misplaced = std::fs::read(&all[(index + 1) % all.len()]).unwrap();
        for damaged in [&flipped, &intact[..intact.len() - 1], &[], &misplaced] {
            std::fs::write(file, damaged).unwrap();
            refused("is damaged");
        }
        std::fs::remove_file(file).unwrap();
        refused(if file.parent().unwrap().ends_with("manifests") {
            "no complete backup"
        } else {
            "is missing"
        });
        std::fs::write(file, intact).unwrap();
    }
    assert!(succeed(&mut verify()).contains("is intact"));
    assert!(fail(verify().args(["--at", "2001-01-01T00:00:00Z"])).contains("no backup covers"));
}

#[test]
fn a_restore_can_stop_within_a_segment() {
    let (cluster, archive) = (start("--nodes 2"), tempfile::tempdir().unwrap());
    let client = &mut cluster.connect(0);
    rows(client, "CREATE TABLE ticks (at timestamptz)");
    let mut backup = follow(&cluster, archive.path());
    backup.output_line();
    for _ in 0..150 {
        rows(client, "INSERT INTO ticks VALUES (now()); SELECT pg_sleep(0.01)");
    }
    wait_for_the_archive(archive.path());
    drop(backup);
    let moment = rows(client, "SELECT at FROM ticks ORDER BY at OFFSET 100 LIMIT 1").remove(0);

    let restored = start("--nodes 1");
    let mut restore = restored.tidepool(&["restore", "--at", &moment, "--from"]);
    let report = succeed(restore.arg(archive.path()));
    let reached = report.trim_end_matches(['.', '\n']).rsplit(' ').next().unwrap();
    let count = |client: &mut _, before: &str| {
        let sql = format!("SELECT count(*) FROM ticks WHERE at < '{before}'");
        rows(client, &sql)[0].parse::<u32>().unwrap()
    };
    // The last that had begun by then may not have been acknowledged.
    let present = count(&mut restored.connect(0), "infinity");
    assert!((count(client, reached) - 1..=100).contains(&present), "{present} as of {reached}");
}

#[test]
fn neither_a_bulk_load_nor_ordinary_commits_wait_for_a_backup_that_stands_still() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    let (mut loader, teller) = (cluster.connect(0), &mut cluster.connect(0));
    rows(teller, "CREATE TABLE ticks (n int)");
    let mut backup = follow(&cluster, archive.path());
    backup.output_line();
    backup.pause();
    let fill = "SELECT n, repeat(md5(n::text), 250) AS padding FROM generate_series(1, 10000) n";
    let loading = std::thread::spawn(move || {
        rows(&mut loader, &format!("CREATE TABLE day AS {fill}"));
        rows(&mut loader, &format!("CREATE TEMP TABLE scratch AS {fill}"));
    });
    for _ in 0..30 {
        rows(teller, "INSERT INTO ticks VALUES (1); SELECT pg_sleep(0.1)");
    }
    loading.join().unwrap();
    backup.resume();
    crate::archives::stop(backup);

    assert_eq!(files(archive.path()).len(), 1, "the first series went on throughout");
    let counts = "SELECT count(*) FROM day; SELECT count(*) FROM ticks";
    assert_eq!(rows(&mut restore(archive.path(), &[]).connect(0), counts), ["10000", "30"]);
}

#[test]
fn the_archive_goes_on_through_a_restart_of_the_backup_and_through_new_bases() {
    let (cluster, archive) = (start_with_bank("--nodes 2", 2000), tempfile::tempdir().unwrap());
    let status = || succeed(&mut cluster.tidepool(&["status"]));
    assert!(status().contains("No backup has reported"));
    let load = Load::start(&cluster, "--clients 4 --seconds 5 --hot 50 --rate 500");
    follow(&cluster, archive.path()).output_line();
    let mut again =
        cluster.tidepool(&["backup", "--follow", "--every", "1s", "--keep", "2", "--to"]);
    let mut backup = Background::start(again.arg(archive.path()));
    (0..4).for_each(|_| drop(backup.output_line()));
    load.finish();
    backup.terminate();
    backup.finish();

    let [series] = &files(archive.path())[..] else { panic!("a new series was begun") };
    assert!(!series.join("log/0000000000").exists(), "the first base was kept");
    assert!(status().contains("The newest restorable moment is"));
    let metrics = cluster.process("store0").get("/metrics").unwrap();
    assert!(metrics.contains("tidepool_restorable_timestamp_seconds 1"), "{metrics}");
    let restored = restore(archive.path(), &[]);
    assert_eq!(rows(&mut restored.connect(0), BOOKS), rows(&mut cluster.connect(0), BOOKS));
}

#[test]
fn a_restore_outlives_a_node_and_its_own_death() {
    let (cluster, archive) = (start_with_bank("--nodes 2", 300_000), tempfile::tempdir().unwrap());
    let mut backup =
        Background::start(cluster.tidepool(&["backup", "--follow", "--to"]).arg(archive.path()));
    Load::start(&cluster, "--clients 8 --seconds 2 --hot 50").finish();
    backup.output_line();
    backup.terminate();
    backup.finish();

    let restored = start("--nodes 3");
    let mut command = restored.tidepool(&["restore", "--jobs", "2", "--from"]);
    command.arg(archive.path());
    let wait_for_commits = |count: f64| {
        let before = restored.metric("tidepool_commits_total");
        eventually("it writes", || restored.metric("tidepool_commits_total") >= before + count);
    };
    let first = Background::start(&mut command);
    wait_for_commits(3.0);
    drop(first);
    let second = Background::start(&mut command);
    wait_for_commits(1.0);
    restored.kill("node1");
    second.finish();
    assert_eq!(rows(&mut restored.connect(0), BOOKS), rows(&mut cluster.connect(0), BOOKS));
    succeed(&mut restored.tidepool(&["check"]));
}

#[test]
fn a_restore_that_dies_among_its_pages_goes_on_while_stores_fail() {
    let (cluster, archive) = (start_with_bank("--nodes 2", 300_000), tempfile::tempdir().unwrap());
    let mut load = Load::start(&cluster, "--clients 8 --seconds 3 --hot 50");
    load.wait_for_progress();
    let mut backup =
        Background::start(cluster.tidepool(&["backup", "--follow", "--to"]).arg(archive.path()));
    load.finish();
    backup.output_line();
    backup.terminate();
    backup.finish();

    let restored = start("--nodes 2");
    let stores = restored.manifest().shape.store_addresses();
    // Each run gets so far, and then its pages reach one store only, until the relays are healed.
    let run_until_stuck = || {
        let slow = |store| Relay::slow(store, Duration::from_millis(10));
        let relays: Vec<_> = stores.split(',').map(slow).collect();
        let addresses: Vec<_> = relays.iter().map(Relay::address).collect();
        let mut command = Command::new(TIDEPOOL);
        command.args(["restore", "--jobs", "2", "--stores", &addresses.join(","), "--secret-file"]);
        command.arg(restored.dir().join("secret")).arg("--from").arg(archive.path());
        let pages = || stored_pages(&restored.process("store0").get("/metrics").unwrap());
        let (before, run) = (pages(), Background::start(&mut command));
        eventually("it writes pages", || pages() > before + 600);
        relays[1..].iter().for_each(Relay::cut_pages);
        (run, relays)
    };
    drop(run_until_stuck());
    let (second, relays) = run_until_stuck();
    restored.kill("store0");
    restored.wipe("store0");
    relays.iter().for_each(Relay::heal);
    restored.up();
    restored.kill("store1");
    second.finish();

    restored.kill_all();
    restored.up();
    assert_eq!(rows(&mut restored.connect(0), BOOKS), rows(&mut cluster.connect(0), BOOKS));
    Load::start(&restored, "--clients 4 --seconds 1").finish();
    succeed(&mut restored.tidepool(&["check"]));
}

fn stored_pages(metrics: &str) -> u32 {
    let line = metrics.lines().find(|it| it.starts_with("tidepool_store_items{lane=\"pages\"}"));
    line.expect(metrics).rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_cluster_that_has_dropped_a_tree_with_the_id_of_a_table_is_refused() {
    let (cluster, archive) = (start_with_bank("--nodes 1", 1000), tempfile::tempdir().unwrap());
    succeed(cluster.tidepool(&["backup", "--to"]).arg(archive.path()));
    let used = start("--nodes 1");
    let scratch = "CREATE TEMP TABLE scratch AS SELECT 1; DROP TABLE scratch";
    let mut clients: Vec<_> = (0..16).map(|_| used.connect(0)).collect();
    clients.iter_mut().for_each(|client| drop(rows(client, scratch)));
    let refusal = fail(used.tidepool(&["restore", "--from"]).arg(archive.path()));
    assert!(refusal.contains("restore into a new one"), "{refusal}");
}
