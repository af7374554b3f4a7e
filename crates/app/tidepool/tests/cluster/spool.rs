//! An archive outlasts the absence of its backup and a full stop, up to a budget, and any moment of it can be restored.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tidepool_server::{Amendment, Terms};
use tidepool_testbed::{Background, Cluster, eventually, fail, rows, succeed};

use crate::archives::{clone_of, followed, now, operator_of, stop};
use crate::backups::{BOOKS, files, restore, wait_for_the_archive};
use crate::copies::side_by_side;
use crate::standby::{Bucket, eventually_has};
use crate::takeovers::standing_by;
use crate::{Load, TIDEPOOL, start, start_with_bank};

const NOISE: &str =
    "SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 100000) n GROUP BY n % 100";

fn spooling(cluster: &Cluster, flags: &[&str]) -> Command {
    let mut command = cluster.tidepool(&["backup"]);
    command.args(flags).arg("--to");
    command
}

fn running(command: &mut Command) -> Background {
    let mut backup = Background::start(command);
    backup.output_line();
    backup
}

fn shop(nodes: &str) -> (Cluster, PathBuf) {
    let shop = start(nodes);
    rows(&mut shop.connect(0), "CREATE TABLE payments (id int); INSERT INTO payments VALUES (1)");
    let archive = shop.scratch().join("archive");
    (shop, archive)
}

fn pay(shop: &Cluster, id: u32) {
    rows(&mut shop.connect(0), &format!("INSERT INTO payments VALUES ({id})"));
}

fn payments(cluster: &Cluster) -> Vec<String> {
    rows(&mut cluster.connect(0), "TABLE payments ORDER BY 1")
}

/// A time that is well clear of the commits on either side.
fn quiet_moment() -> String {
    std::thread::sleep(Duration::from_secs(1));
    let moment = now();
    std::thread::sleep(Duration::from_secs(1));
    moment
}

fn assert_is_unbroken(archive: &Path) {
    let [series] = &files(archive)[..] else { panic!("there is {:?}", files(archive)) };
    assert_eq!(files(&series.join("manifests")).len(), 1, "the rows were read again");
}

#[test]
fn the_archive_outlasts_its_backup_and_a_power_cut_under_load() {
    let (bank, heir) = (start_with_bank("--nodes 3", 1000), start("--nodes 1"));
    let bucket = Bucket::start(&heir);
    let follow = || running(&mut bucket.by(&bucket.address, spooling(&bank, &["--follow"])));
    let backup = follow();
    let _standby = running(&mut bucket.by(&bucket.address, heir.tidepool(&["standby", "--from"])));
    drop(backup);

    let mut load = Load::start(&bank, "--clients 8 --seconds 8 --hot 50 --rate 1000");
    load.wait_for_progress();
    eventually("commits are spooled", || bank.metric("tidepool_spool_bytes") > 0.0);
    bank.kill("node1");
    bank.up();
    load.finish();
    let (moment, books_then) = (quiet_moment(), rows(&mut bank.connect(0), BOOKS));
    Load::start(&bank, "--clients 8 --seconds 1").finish();
    bank.kill_all();
    bank.up();
    Load::start(&bank, "--clients 8 --seconds 1").finish();

    let _backup = follow();
    let books = rows(&mut bank.connect(0), BOOKS);
    eventually_has(&mut heir.connect(0), BOOKS, &books);
    eventually("the spool is freed", || bank.metric("tidepool_spool_bytes") == 0.0);
    assert_is_unbroken(&bucket.archive);
    let earlier = start("--nodes 1");
    succeed(
        &mut bucket.by(&bucket.address, earlier.tidepool(&["restore", "--at", &moment, "--from"])),
    );
    assert_eq!(rows(&mut earlier.connect(0), BOOKS), books_then);
}

#[test]
fn moments_of_an_idle_time_and_of_a_full_stop_can_be_restored() {
    let (shop, archive) = shop("--nodes 2");
    stop(followed(&shop, &archive));
    pay(&shop, 2);
    // Long enough for ticks to be left out of the spool.
    std::thread::sleep(Duration::from_secs(6));
    let idle = quiet_moment();
    std::thread::sleep(Duration::from_secs(2));
    pay(&shop, 3);
    shop.down();
    let stopped = quiet_moment();
    shop.up();
    pay(&shop, 4);
    stop(followed(&shop, &archive));

    assert_is_unbroken(&archive);
    assert_eq!(payments(&restore(&archive, &["--at", &idle])), ["1", "2"]);
    assert_eq!(payments(&restore(&archive, &["--at", &stopped])), ["1", "2", "3"]);
    assert_eq!(payments(&restore(&archive, &[])), ["1", "2", "3", "4"]);
}

#[test]
fn a_spare_takes_over_and_a_paused_backup_becomes_the_spare() {
    let (shop, archive) = shop("--nodes 1");
    let mut first = followed(&shop, &archive);
    let mut spare = Background::start(spooling(&shop, &["--follow"]).arg(&archive));
    while !spare.error_line().contains("waits as a spare") {}
    first.pause();
    pay(&shop, 2);
    spare.output_line();
    first.resume();
    while !first.error_line().contains("waits as a spare") {}
    drop(spare);
    pay(&shop, 3);
    first.output_line();
    stop(first);
    assert_is_unbroken(&archive);
    assert_eq!(payments(&restore(&archive, &[])), ["1", "2", "3"]);
}

#[test]
fn at_the_budget_commits_go_on_and_the_gap_is_told() {
    let (shop, archive) = shop("--nodes 1");
    stop(running(spooling(&shop, &["--follow", "--spool-mib", "1"]).arg(&archive)));
    rows(&mut shop.connect(0), &format!("CREATE TABLE noise AS {NOISE}"));
    eventually("it gives up", || shop.metric("tidepool_archive_gaps") == 1.0);
    pay(&shop, 2);
    eventually("nothing is kept", || shop.metric("tidepool_untrimmed_log_bytes") == 0.0);
    assert_eq!(shop.metric("tidepool_spool_bytes"), 0.0);
    let status = shop.tidepool(&["status"]).output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&status).contains("an archive has a gap"));

    stop(followed(&shop, &archive));
    eventually("the gap is past", || shop.metric("tidepool_archive_gaps") == 0.0);
    assert_eq!(files(&archive).len(), 2);
    assert_eq!(payments(&restore(&archive, &[])), ["1", "2"]);
}

#[test]
fn nothing_is_kept_for_a_single_backup_or_a_retired_place() {
    let (shop, archive) = shop("--nodes 1");
    stop(followed(&shop, &archive));
    succeed(spooling(&shop, &[]).arg(shop.scratch().join("daily")));
    pay(&shop, 2);
    eventually("commits are spooled", || shop.metric("tidepool_spool_bytes") > 0.0);
    assert!(succeed(spooling(&shop, &["--retire"]).arg(&archive)).contains("nothing more"));
    eventually("nothing is kept", || {
        shop.metric("tidepool_spool_bytes") + shop.metric("tidepool_untrimmed_log_bytes") == 0.0
    });
    assert_eq!(payments(&restore(&shop.scratch().join("daily"), &[])), ["1"]);
}

#[test]
fn a_copy_of_the_files_does_not_go_on_in_the_originals_series() {
    let (shop, archive) = shop("--nodes 1");
    stop(followed(&shop, &archive));
    let clone = clone_of(&shop);
    pay(&clone, 666);
    let refusal = fail(spooling(&clone, &["--follow"]).arg(&archive));
    assert!(refusal.contains("runs on copies"), "{refusal}");
    stop(followed(&shop, &archive));
    assert_is_unbroken(&archive);
    assert_eq!(payments(&restore(&archive, &[])), ["1"]);
}

#[test]
fn a_clone_that_has_gone_on_in_the_series_is_not_mixed_with_the_original() {
    let ((shop, archive), heir) = (shop("--nodes 1"), start("--nodes 1"));
    let (backup, aside) = (followed(&shop, &archive), shop.scratch().join("original"));
    drop(standing_by(&heir, &archive));
    wait_for_the_archive(&archive);
    let common = quiet_moment();
    pay(&shop, 2);
    stop(backup);
    shop.down();
    std::fs::rename(shop.dir(), &aside).unwrap();
    succeed(Command::new("cp").args(["-a", "--sparse=always"]).arg(&aside).arg(shop.dir()));
    shop.up();
    pay(&shop, 666);
    stop(followed(&shop, &archive));
    shop.down();
    std::fs::remove_dir_all(shop.dir()).unwrap();
    std::fs::rename(&aside, shop.dir()).unwrap();
    shop.up();
    pay(&shop, 3);

    let refusal = fail(spooling(&shop, &["--follow"]).arg(&archive));
    assert!(refusal.contains("commits that this cluster lacks"), "{refusal}");
    for command in [&["restore", "--dry-run"][..], &["promote"]] {
        let refusal = fail(heir.tidepool(command).arg("--from").arg(&archive));
        assert!(refusal.contains("may be of a clone"), "{refusal}");
    }
    let mut standby = standing_by(&heir, &archive);
    while !standby.error_line().contains("may be of a clone") {}
    let refusal = fail(&mut heir.tidepool(&["promote"]));
    assert!(refusal.contains("may be of a clone"), "{refusal}");
    assert_eq!(payments(&restore(&archive, &["--at", &common])), ["1"]);
}

#[test]
fn a_site_that_is_lost_before_its_spool_is_empty_is_given_up_only_with_consent() {
    let ((shop, archive), heir) = (shop("--nodes 1"), start("--nodes 1"));
    let backup = followed(&shop, &archive);
    drop(standing_by(&heir, &archive));
    stop(backup);
    let segments = || files(&files(&archive)[0].join("log"));
    let before = segments().len();
    eventually("commits are spooled", || shop.metric("tidepool_spool_bytes") > 0.0);
    stop(followed(&shop, &archive));
    segments()[before + 1..].iter().for_each(|it| std::fs::remove_file(it).unwrap());

    for command in [&["restore", "--dry-run"][..], &["promote"]] {
        let refusal = fail(heir.tidepool(command).arg("--from").arg(&archive));
        assert!(refusal.contains("has not caught up"), "{refusal}");
        succeed(heir.tidepool(command).args(["--accept-loss", "--from"]).arg(&archive));
    }
}

#[test]
fn two_backups_that_start_together_make_one_series() {
    let (shop, archive) = shop("--nodes 1");
    let mut both =
        [(); 2].map(|()| Background::start(spooling(&shop, &["--follow"]).arg(&archive)));
    let has_base = |series: &PathBuf| series.join("manifests").exists();
    eventually("one has a base", || archive.exists() && files(&archive).iter().any(has_base));
    wait_for_the_archive(&archive);
    assert_is_unbroken(&archive);
    assert!(!both.iter_mut().any(Background::has_ended));
}

#[test]
fn directories_of_one_name_on_two_machines_are_two_places() {
    let (shop, archive) = shop("--nodes 1");
    let disks = ["one", "two"].map(|name| shop.scratch().join(name));
    disks.iter().chain([&archive]).for_each(|it| std::fs::create_dir(it).unwrap());
    let on = |disk: &Path, flag| {
        let mut command = shop.command("unshare");
        let script = r#"mount --bind "$0" "$1" && exec "$2" backup "$3" --to "$1" --dir "$4""#;
        command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(disk).arg(&archive);
        command.args([TIDEPOOL, flag]).arg(shop.dir());
        command
    };
    let [one, two] = disks.each_ref().map(|disk| running(&mut on(disk, "--follow")));
    pay(&shop, 2);
    stop(two);
    succeed(&mut on(&disks[1], "--retire"));
    pay(&shop, 3);
    stop(one);
    assert_is_unbroken(&disks[0]);
    assert_eq!(payments(&restore(&disks[0], &[])), ["1", "2", "3"]);
    assert_eq!(payments(&restore(&disks[1], &[])), ["1", "2"]);
}

#[test]
fn a_backup_that_is_away_does_not_make_another_seem_behind() {
    let (shop, archive) = shop("--nodes 1");
    stop(followed(&shop, &shop.scratch().join("other")));
    let _backup = followed(&shop, &archive);
    eventually("commits are spooled", || shop.metric("tidepool_spool_bytes") > 0.0);
    for id in 2..12 {
        pay(&shop, id);
        std::thread::sleep(Duration::from_millis(400));
        succeed(shop.tidepool(&["restore", "--dry-run", "--from"]).arg(&archive));
    }
}

/// Runs `work` while nothing is trimmed or spooled, as long as there is a cursor that has yet to start.
fn with_logs_held(shop: &Cluster, work: impl FnOnce() + Send) {
    let (operator, runtime) = (operator_of(shop), tokio::runtime::Runtime::new().unwrap());
    let amend = |amendment: Amendment| {
        let is_answered = || runtime.block_on(operator.amend_spool(amendment.clone())).is_ok();
        eventually("it is answered", is_answered);
    };
    let mut tags = 0..0;
    let mut begin = || {
        let terms = Terms { place: 0, is_followed: false, budget_bytes: u64::MAX / 2 };
        amend(Amendment::Begin {
            tag: tags.end,
            runner: 0,
            terms,
            known: vec![],
            replaced: vec![],
        });
        tags.end += 1;
    };
    begin();
    std::thread::scope(|scope| {
        let work = scope.spawn(work);
        while !work.is_finished() {
            std::thread::sleep(Duration::from_secs(2));
            begin();
        }
    });
    tags.for_each(|tag| amend(Amendment::End { tag, beats: None }));
}

#[test]
fn a_backlog_with_a_dead_nodes_log_is_spooled_once_and_shipped_in_parts() {
    const SCAN_BYTES: usize = 30_000;
    const SCANS: [usize; 2] = [2400, 1400];
    let (shop, archive) = shop("--nodes 2 --threads 1");
    rows(&mut shop.connect(0), "CREATE TABLE scans (scan bytea)");
    stop(followed(&shop, &archive));
    with_logs_held(&shop, || {
        side_by_side([0, 1], |node| {
            let (mut client, mut scan) = (shop.connect(node), vec![0u8; SCAN_BYTES]);
            for _ in 0..SCANS[usize::from(node)] {
                rand::fill(&mut scan[..]);
                client.execute("INSERT INTO scans VALUES ($1)", &[&scan]).unwrap();
            }
        });
        shop.kill("node1");
    });
    let written = (SCANS.iter().sum::<usize>() * SCAN_BYTES) as f64;
    eventually("all is spooled", || {
        shop.metric("tidepool_spool_bytes") > written
            && shop.metric("tidepool_untrimmed_log_bytes") < 1e6
    });
    assert!(shop.metric("tidepool_spool_bytes") < 1.2 * written);

    stop(followed(&shop, &archive));
    assert_is_unbroken(&archive);
    for segment in files(&files(&archive)[0].join("log")) {
        assert!(segment.metadata().unwrap().len() < 50 << 20);
    }
    let digest = "SELECT count(*), sum(hashtext(md5(scan))) FROM scans";
    assert_eq!(
        rows(&mut restore(&archive, &[]).connect(0), digest),
        rows(&mut shop.connect(0), digest)
    );
}
