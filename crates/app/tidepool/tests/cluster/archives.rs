//! An archive is a true copy of one cluster, or the command says that it is not.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tidepool_base::{Change, Field, Key, KeyRange, Row, TreeId};
use tidepool_server::{ClusterOptions, Operator, Turn};
use tidepool_testbed::{Background, Cluster, eventually, fail, rows, sqlstate, succeed};
use tidepool_txn::RowKey;

use crate::backups::{files, restore, wait_for_the_archive};
use crate::start;
use crate::stores::{another_store, edit_manifest, set_flag};

/// Returns once it has a base.
pub fn followed(cluster: &Cluster, to: &Path) -> Background {
    let mut backup = Background::start(cluster.tidepool(&["backup", "--follow", "--to"]).arg(to));
    backup.output_line();
    backup
}

pub fn stop(tool: Background) {
    tool.terminate();
    tool.finish();
}

pub fn operator_of(cluster: &Cluster) -> Operator {
    let stores = cluster.manifest().shape.store_addresses().split(',').map(String::from).collect();
    let secret_file = cluster.dir().join("secret");
    Operator::new(ClusterOptions::new(stores, secret_file)).unwrap()
}

pub fn now() -> String {
    succeed(Command::new("date").args(["--utc", "+%FT%T.%NZ"])).trim().to_owned()
}

#[test]
fn a_table_that_is_dropped_before_it_is_read_is_not_restored_empty() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    for number in 0..4 {
        let table = format!("CREATE TABLE document{number} AS SELECT repeat('x', 970000)");
        rows(&mut cluster.connect(0), &table);
    }
    rows(&mut cluster.connect(0), "CREATE TABLE ledger (id int); INSERT INTO ledger VALUES (1)");
    // The second start has nothing to replay, and so leaves the ledger out of the cache.
    for _ in 0..2 {
        let is_saved = || cluster.metric("tidepool_untrimmed_log_bytes") == 0.0;
        eventually("the pages are stored", is_saved);
        std::thread::sleep(std::time::Duration::from_secs(2));
        cluster.down();
        cluster.up();
    }
    // It takes 3.7 s over the documents, and so comes to the ledger before its fifth segment.
    let mut backup = cluster.tidepool(&["backup", "--mib-per-second", "1", "--jobs", "1", "--to"]);
    let backup = Background::start(backup.arg(archive.path()).args(["--percent", "100"]));
    let has_four = |series: &PathBuf| series.join("log/0000000003").exists();
    eventually("it has four segments", || files(archive.path()).iter().any(has_four));
    rows(&mut cluster.connect(0), "DROP TABLE ledger");
    backup.finish();

    let restored = restore(archive.path(), &[]);
    let client = &mut restored.connect(0);
    if client.simple_query("TABLE ledger").is_ok() {
        assert_eq!(rows(client, "TABLE ledger"), ["1"]);
    }
}

/// After a recovery, a dropped tree's page may lack a commit, though the read reports nothing. So no
/// base may count from a moment before its reading had ended.
#[test]
fn a_table_that_is_dropped_just_after_it_is_read_is_not_restored() {
    let (cluster, archive) = (start("--nodes 1 --cache-mib 512"), tempfile::tempdir().unwrap());
    let admin = &mut cluster.connect(0);
    rows(admin, "CREATE TABLE ledger AS SELECT repeat('x', 6000000)");
    // It reads every tree at once, and then rests for six seconds.
    let mut backup = cluster.tidepool(&["backup", "--mib-per-second", "1", "--jobs", "48", "--to"]);
    let backup = Background::start(backup.arg(archive.path()).args(["--percent", "100"]));
    let has_two = |series: &PathBuf| series.join("log/0000000001").exists();
    eventually("it has two segments", || files(archive.path()).iter().any(has_two));
    backup.pause();
    // With these rows, the next segment takes longer than the rest of the backup.
    let bulk =
        "SELECT string_agg(md5(n::text), '') FROM generate_series(1, 200000) n GROUP BY n % 9";
    rows(admin, &format!("DROP TABLE ledger; CREATE TABLE bulk AS {bulk}"));
    std::thread::sleep(Duration::from_secs(6));
    backup.resume();
    backup.finish();
    assert_eq!(sqlstate(&mut restore(archive.path(), &[]).connect(0), "TABLE ledger"), "42P01");
}

#[test]
fn a_backup_does_not_go_on_in_an_archive_that_has_lost_its_end() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    let (teller, short) = (&mut cluster.connect(0), cluster.scratch().join("short"));
    rows(teller, "CREATE TABLE payments (id int PRIMARY KEY)");
    stop(followed(&cluster, archive.path()));
    succeed(Command::new("cp").arg("-r").args([archive.path(), &short]));
    let first = followed(&cluster, archive.path());
    rows(teller, "INSERT INTO payments VALUES (1)");
    wait_for_the_archive(archive.path());
    stop(followed(&cluster, &short));
    assert_eq!(files(&short).len(), 2);
    assert_eq!(rows(&mut restore(&short, &[]).connect(0), "TABLE payments"), ["1"]);

    wait_for_the_archive(archive.path());
    stop(first);
    assert_eq!(files(archive.path()).len(), 1, "the first run was not disturbed");
}

#[test]
fn a_place_takes_backups_of_one_cluster_only() {
    let (production, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    succeed(production.tidepool(&["backup", "--to"]).arg(archive.path()));
    let drill = restore(archive.path(), &[]);
    let refusal = fail(drill.tidepool(&["backup", "--to"]).arg(archive.path()));
    assert!(refusal.contains("a backup of another cluster"), "{refusal}");
    succeed(drill.tidepool(&["backup", "--to"]).arg(drill.scratch().join("own")));
}

/// A new cluster on copies of the disks of one that goes on running.
pub fn clone_of(original: &Cluster) -> Cluster {
    let (clone, stores) = (start("--nodes 1"), ["store0", "store1", "store2"]);
    clone.down();
    stores.iter().for_each(|store| original.pause(store));
    for store in stores {
        std::fs::remove_dir_all(clone.dir().join(store)).unwrap();
        succeed(Command::new("cp").arg("-a").arg(original.dir().join(store)).arg(clone.dir()));
    }
    stores.iter().for_each(|store| original.resume(store));
    clone.up();
    clone
}

#[test]
fn a_clone_is_refused_a_place_that_has_commits_which_it_lacks() {
    let production = start("--nodes 1");
    let [daily, archive] = ["daily", "archive"].map(|name| production.scratch().join(name));
    rows(&mut production.connect(0), "CREATE TABLE payments (memo text)");
    succeed(production.tidepool(&["backup", "--to"]).arg(&daily));
    let backup = followed(&production, &archive);
    let clone = clone_of(&production);
    rows(&mut production.connect(0), "INSERT INTO payments VALUES ('real money')");
    stop(backup);
    succeed(production.tidepool(&["backup", "--to"]).arg(&daily));

    for (place, flags) in [(&daily, &[][..]), (&archive, &[]), (&archive, &["--follow"])] {
        let refusal = fail(clone.tidepool(&["backup", "--to"]).arg(place).args(flags));
        assert!(refusal.contains("commits that this cluster lacks"), "{refusal}");
    }
    production.kill_all();
    production.up();
    for place in [&daily, &archive] {
        succeed(production.tidepool(&["backup", "--to"]).arg(place));
        assert_eq!(rows(&mut restore(place, &[]).connect(0), "TABLE payments"), ["real money"]);
    }
}

#[test]
fn a_clone_that_lacks_nothing_does_not_take_the_originals_place() {
    let (production, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    succeed(production.tidepool(&["backup", "--to"]).arg(archive.path()));
    let clone = clone_of(&production);
    let refusal = fail(clone.tidepool(&["backup", "--to"]).arg(archive.path()));
    assert!(refusal.contains("runs on copies"), "{refusal}");
    production.down();
    production.up();
    succeed(production.tidepool(&["backup", "--to"]).arg(archive.path()));
}

/// Leaves the place as if its backup had died just after it stored one payment.
fn pay_as_the_backup_dies(production: &Cluster, backup: Background, archive: &Path) {
    // Its size tells its segment.
    let payment =
        "INSERT INTO payments SELECT string_agg(md5(n::text), '') FROM generate_series(1, 5000) n";
    rows(&mut production.connect(0), payment);
    let log = files(archive).pop().unwrap().join("log");
    let is_paid = |file: &PathBuf| {
        // One that is still being written has a "#" in its name.
        !file.to_string_lossy().contains('#') && file.metadata().is_ok_and(|it| it.len() > 50_000)
    };
    eventually("the payment is archived", || files(&log).iter().any(is_paid));
    backup.pause();
    drop(backup);
    for later in files(&log).into_iter().rev().take_while(|file| !is_paid(file)) {
        std::fs::remove_file(later).unwrap();
    }
}

#[test]
fn a_clone_does_not_hide_the_last_segment_of_a_backup_that_was_killed() {
    let (production, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    rows(&mut production.connect(0), "CREATE TABLE payments (memo text)");
    let backup = followed(&production, archive.path());
    wait_for_the_archive(archive.path());
    let (clone, own) = (clone_of(&production), production.scratch().join("own"));
    pay_as_the_backup_dies(&production, backup, archive.path());
    let refusal = fail(clone.tidepool(&["backup", "--to"]).arg(archive.path()));
    assert!(refusal.contains("commits that this cluster lacks"), "{refusal}");

    // As if the clone had looked at the place before the payment came.
    succeed(clone.tidepool(&["backup", "--to"]).arg(&own));
    succeed(Command::new("cp").arg("-r").arg(files(archive.path()).pop().unwrap()).arg(&own));
    let refusal = fail(clone.tidepool(&["restore", "--dry-run", "--from"]).arg(&own));
    assert!(refusal.contains("started on copies"), "{refusal}");

    production.kill_all();
    production.up();
    succeed(production.tidepool(&["backup", "--to"]).arg(archive.path()));
    assert_eq!(
        rows(&mut restore(archive.path(), &[]).connect(0), "SELECT count(*) FROM payments"),
        ["1"]
    );
}

#[test]
fn a_restore_is_refused_if_the_original_went_on_after_a_clone_wrote_to_its_place() {
    let (production, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    rows(&mut production.connect(0), "CREATE TABLE payments (memo text)");
    stop(followed(&production, archive.path()));
    let (clone, own) = (clone_of(&production), production.scratch().join("own"));
    succeed(clone.tidepool(&["backup", "--to"]).arg(&own));
    rows(&mut production.connect(0), "INSERT INTO payments VALUES ('real money')");
    stop(followed(&production, archive.path()));
    // As if both had looked at the place before either wrote.
    succeed(Command::new("mv").arg(files(&own).pop().unwrap()).arg(archive.path()));

    let refusal = fail(clone.tidepool(&["restore", "--dry-run", "--from"]).arg(archive.path()));
    assert!(refusal.contains("started on copies"), "{refusal}");
}

#[test]
fn a_backup_that_runs_beside_a_restore_does_not_pass_for_one_of_its_rows() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let (archive, copy) = (first.scratch().join("archive"), second.scratch().join("copy"));
    rows(&mut first.connect(0), "CREATE TABLE ledger AS SELECT 1");
    succeed(first.tidepool(&["backup", "--to"]).arg(&archive));
    // Then its node need not join again.
    second.terminate("node0");
    second.up();
    let mut early = followed(&second, &copy);
    early.pause();
    succeed(second.tidepool(&["restore", "--from"]).arg(&archive));
    early.resume();
    early.terminate();
    while early.has_output_line() {}
    let restored = restore(&copy, &[]);
    let client = &mut restored.connect(0);
    if client.simple_query("TABLE ledger").is_ok() {
        assert_eq!(rows(client, "TABLE ledger"), ["1"]);
    }
}

#[test]
fn two_runs_of_a_restore_add_once() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let (archive, teller) = (first.scratch().join("archive"), &mut first.connect(0));
    rows(teller, "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, holder text)");
    let fill = "SELECT n, 100, repeat(md5(n::text), 30) FROM generate_series(1, 60000) n";
    rows(teller, &format!("INSERT INTO accounts {fill}"));
    eventually("it is swept", || first.metric("tidepool_untrimmed_log_bytes") == 0.0);
    let _backup = followed(&first, &archive);
    rows(teller, "UPDATE accounts SET balance = balance + 25 WHERE id = 7");
    wait_for_the_archive(&archive);

    // The first has chosen its goal, and the second, with a later one, stores it before.
    let mut command = second.tidepool(&["restore", "--jobs", "1", "--from"]);
    let mut one = Background::start(command.arg(&archive));
    eventually("it joins anew", || second.process("node0").log_tail(50).contains("for a restore"));
    one.pause();
    wait_for_the_archive(&archive);
    second.wait_until_ready("node0");
    let commits = second.metric("tidepool_commits_total");
    let mut two = Background::start(&mut command);
    eventually("it has begun", || second.metric("tidepool_commits_total") > commits);
    two.pause();
    one.resume();
    let has_restored = one.has_output_line();
    two.resume();
    assert!(has_restored | two.has_output_line());
    let balance = "SELECT balance FROM accounts WHERE id = 7";
    assert_eq!(rows(&mut second.connect(0), balance), ["125"]);
}

#[test]
fn a_restore_does_not_overwrite_the_tables_that_a_client_has_made_meanwhile() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let archive = first.scratch().join("archive");
    let fill = "SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 60000) n";
    rows(&mut first.connect(0), &format!("CREATE TABLE accounts AS {fill}"));
    succeed(first.tidepool(&["backup", "--to"]).arg(&archive));

    // It goes in short steps, until its first turn has noted its goal.
    let mut command = second.tidepool(&["restore", "--jobs", "1", "--from"]);
    let interrupted = Background::start(command.arg(&archive));
    eventually("it has begun", || {
        interrupted.resume();
        interrupted.pause();
        second.metric("tidepool_log_appended_bytes_total") > 0.0
    });
    drop(interrupted);
    let client = &mut second.connect(0);
    rows(client, "CREATE TABLE payments AS SELECT 1");
    // On a crowded machine, one step may have been long enough for all of it.
    if client.simple_query("TABLE accounts LIMIT 0").is_err() {
        let refusal = fail(&mut command);
        assert!(refusal.contains("this cluster has been used"), "{refusal}");
    }
    assert_eq!(rows(&mut second.connect(0), "TABLE payments"), ["1"]);
}

#[test]
fn a_restore_that_could_not_say_that_it_is_done_says_so_when_run_again() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let archive = first.scratch().join("archive");
    succeed(first.tidepool(&["backup", "--to"]).arg(&archive));
    let command = || {
        let mut command = second.tidepool(&["restore", "--from"]);
        command.arg(&archive);
        command
    };
    let nowhere = File::options().write(true).open("/dev/full").unwrap();
    assert!(!command().stdout(nowhere).output().unwrap().status.success());
    assert!(succeed(&mut command()).contains("Restored backup"));
    assert!(fail(&mut command()).contains("this cluster was restored from"));
}

#[test]
fn a_restore_does_not_repeat_the_deletions_of_transaction_ids() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    let backup = followed(&cluster, archive.path());
    let work = "DO $$ BEGIN FOR i IN 1..200 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$";
    std::thread::scope(|scope| {
        (0..30).for_each(|_| _ = scope.spawn(|| rows(&mut cluster.connect(0), work)));
    });
    // This sweeps what a slow client has held up.
    (0..2).for_each(|_| drop(rows(&mut cluster.connect(0), work)));
    stop(backup);
    let restored = restore(archive.path(), &[]);
    let logged = restored.metric("tidepool_log_appended_bytes_total");
    assert!((1.0..30_000.0).contains(&logged), "{logged} bytes for 6,400 ids");
    assert_eq!(rows(&mut restored.connect(0), "SELECT txid_current() > 6400"), ["t"]);
}

#[test]
fn a_time_at_which_the_backup_was_down_is_restored() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    stop(followed(&cluster, archive.path()));
    rows(&mut cluster.connect(0), "CREATE TABLE payments AS SELECT 1; COMMIT; SELECT pg_sleep(1)");
    let moment = now();
    rows(&mut cluster.connect(0), "INSERT INTO payments VALUES (2)");
    stop(followed(&cluster, archive.path()));
    let restored = restore(archive.path(), &["--at", &moment]);
    assert_eq!(rows(&mut restored.connect(0), "TABLE payments"), ["1"]);
}

#[test]
fn rows_that_are_larger_together_than_a_frame_are_backed_up() {
    let (cluster, archive) =
        (start("--nodes 1 --threads 1 --cache-mib 512"), tempfile::tempdir().unwrap());
    let clerk = &mut cluster.connect(0);
    rows(clerk, "CREATE TABLE documents (id int PRIMARY KEY, body text)");
    for id in 0..16 {
        rows(clerk, &format!("INSERT INTO documents VALUES ({id}, repeat(md5('{id}'), 400000))"));
    }
    let summary = "SELECT count(*), sum(id * ascii(body)), sum(length(body)) FROM documents";
    eventually("the leaves are split", || cluster.metric("tidepool_untrimmed_log_bytes") == 0.0);
    let expected = rows(clerk, summary);
    succeed(cluster.tidepool(&["backup", "--to"]).arg(archive.path()));
    assert_eq!(rows(&mut restore(archive.path(), &[]).connect(0), summary), expected);
}

#[test]
fn a_piece_ends_among_leaves_that_show_nothing() {
    let cluster = start("--nodes 1");
    let (clerk, report) = (&mut cluster.connect(0), &mut cluster.connect(0));
    rows(clerk, "CREATE TABLE events (id int PRIMARY KEY, body text)");
    let each_part = |clerk: &mut _, sql: &str| {
        (0..8).for_each(|it| drop(rows(clerk, &sql.replace("$1", &(2000 * it).to_string()))));
    };
    each_part(
        clerk,
        "INSERT INTO events SELECT $1 + n, repeat('x', 4200) FROM generate_series(1, 2000) n",
    );
    rows(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    each_part(clerk, "DELETE FROM events WHERE id BETWEEN $1 AND $1 + 2000");

    let operator = operator_of(&cluster);
    let piece = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let trees = operator.inventory().await.unwrap().names;
        let (tree, _) = trees.into_iter().find(|(_, name)| name == "events").unwrap();
        operator.scan(tree, KeyRange::default()).await.unwrap().unwrap()
    });
    assert!(piece.rows.is_empty() && piece.next.is_some(), "{piece:?}");
}

/// For a cluster of two nodes, which a backup follows.
fn add_stores(cluster: &Cluster, archive: &Path) {
    edit_manifest(cluster, |manifest| {
        manifest.shape.stores = 6;
        let (first, all) = (cluster.process("store0"), manifest.shape.store_addresses());
        manifest.processes.extend((3..6).map(|offset| another_store(&first, offset, &all)));
    });
    ["store3", "store4", "store5"].into_iter().for_each(|name| cluster.restart(name));
    for node in ["node0", "node1"] {
        cluster.terminate(node);
        edit_manifest(cluster, |manifest| {
            let all = manifest.shape.store_addresses();
            let process = manifest.processes.iter_mut().find(|process| process.name == node);
            set_flag(process.unwrap(), "--stores", &all);
        });
        cluster.restart(node);
        cluster.wait_until_ready(node);
        wait_for_the_archive(archive);
    }
    succeed(&mut cluster.tidepool(&["add-stores"]));
}

#[test]
fn a_backup_and_a_console_that_list_only_the_first_stores_find_new_nodes() {
    let (cluster, archive) = (start("--nodes 2"), tempfile::tempdir().unwrap());
    let (backup, console) = (followed(&cluster, archive.path()), operator_of(&cluster));
    add_stores(&cluster, archive.path());
    for node in ["node0", "node1"] {
        cluster.terminate(node);
        cluster.restart(node);
        cluster.wait_until_ready(node);
        wait_for_the_archive(archive.path());
    }
    stop(backup);
    assert_eq!(files(archive.path()).len(), 1);
    let caller =
        tidepool_server::HttpCaller { address: ([127, 0, 0, 1], 1).into(), is_encrypted: true };
    let login = console.console_verifier("tidepool", caller);
    assert!(tokio::runtime::Runtime::new().unwrap().block_on(login).unwrap().is_some());
}

#[test]
fn a_backup_that_lists_only_the_first_stores_reads_the_log_of_a_dead_node() {
    let (cluster, archive) = (start("--nodes 2"), tempfile::tempdir().unwrap());
    let backup = followed(&cluster, archive.path());
    add_stores(&cluster, archive.path());
    rows(&mut cluster.connect(1), "CREATE TABLE payments AS SELECT 1");
    cluster.kill("node1");
    wait_for_the_archive(archive.path());
    stop(backup);
    assert_eq!(files(archive.path()).len(), 1);
    assert_eq!(rows(&mut restore(archive.path(), &[]).connect(0), "TABLE payments"), ["1"]);
}

#[test]
fn a_turn_may_be_a_little_larger_than_the_largest_commit() {
    let cluster = start("--nodes 1 --cache-mib 512");
    let put = |number: u64| {
        let row = RowKey { tree: TreeId(1 << 40 | number), key: Key::new() };
        (row, Change::Put(Row::from_iter([Field::Bytes(&[7; 1 << 20])])))
    };
    let turn = Turn {
        overlap: Default::default(),
        lane: b"lane"[..].into(),
        number: 1,
        changes: (0..112).map(put).collect(),
    };
    let operator = operator_of(&cluster);
    assert!(
        tokio::runtime::Runtime::new().unwrap().block_on(operator.take_turn(turn.into())).unwrap()
    );
}

#[test]
fn definitions_that_are_larger_together_than_a_record_are_restored_and_appear_at_once() {
    let (cluster, archive) = (start("--nodes 1 --cache-mib 512"), tempfile::tempdir().unwrap());
    let (admin, long) = (&mut cluster.connect(0), "x".repeat(12_000_000));
    for number in 0..10 {
        rows(admin, &format!("CREATE TABLE t{number} (); COMMENT ON TABLE t{number} IS '{long}'"));
    }
    succeed(cluster.tidepool(&["backup", "--to"]).arg(archive.path()));

    // The command goes in steps that are too short for it to send a second commit unseen.
    let restored = start("--nodes 1 --cache-mib 512");
    let tool = Background::start(restored.tidepool(&["restore", "--from"]).arg(archive.path()));
    let (tables, mut seen) = ("SELECT count(*) FROM pg_class WHERE relname ~ '^t[0-9]$'", 0_i64);
    let deadline = Instant::now() + Duration::from_secs(300);
    while seen == 0 && Instant::now() < deadline {
        tool.resume();
        std::thread::sleep(Duration::from_millis(20));
        tool.pause();
        let reader = restored.config(0).connect(tidepool_testbed::postgres::NoTls);
        seen = reader.and_then(|mut it| it.query_one(tables, &[])).map_or(0, |row| row.get(0));
    }
    assert_eq!(seen, 10);
    tool.resume();
    tool.finish();
    assert_eq!(rows(&mut restored.connect(0), "SELECT count(*) FROM t0, t9"), ["0"]);
}
