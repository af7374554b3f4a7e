//! Paired sites don't both take writes on the paths beside a planned switchover.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tidepool_testbed::{Background, Relay, eventually, fail, rows, succeed};

use crate::archive_keys::with_key;
use crate::archives::stop;
use crate::backups::files;
use crate::switchovers::{PAYMENTS, Pair, takes_writes};
use crate::{start, words};

const STORES: [&str; 3] = ["store0", "store1", "store2"];

fn claim(pair: &Pair, term: u64) -> PathBuf {
    pair.archive.join(format!("takeover-{term:010}"))
}

fn step_down(pair: &Pair, site: usize) {
    eventually("it steps down", || {
        pair.command(site, "step-down").output().unwrap().status.success()
    });
}

fn await_closing(pair: &Pair, site: usize) {
    pair.await_answer(site, "SELECT pg_is_in_recovery()", &["t".into()]);
    assert!(!takes_writes(&pair.sites[site]));
}

#[test]
fn a_node_that_slept_through_a_step_down_finishes_no_prepared_transaction() {
    let pair = Pair::new(start("--nodes 5 --threads 1"), start("--nodes 1"), false);
    let (first, _tools) = (&pair.sites[0], pair.tools());
    let managers = [1, 2, 3, 4].map(|node| {
        let mut manager = first.connect(node);
        let insert = format!("INSERT INTO payments VALUES ({node})");
        rows(&mut manager, &format!("BEGIN; {insert}; PREPARE TRANSACTION '{node}'"));
        (node, manager)
    });
    managers.iter().for_each(|(node, _)| first.pause(&format!("node{node}")));
    step_down(&pair, 0);
    succeed(&mut pair.command(1, "promote --from"));
    for (node, mut manager) in managers {
        first.resume(&format!("node{node}"));
        while !manager.is_closed() {
            assert!(manager.batch_execute(&format!("COMMIT PREPARED '{node}'")).is_err());
        }
    }
    pair.await_answer(0, "SELECT count(*) FROM pg_prepared_xacts", &["4".into()]);
}

#[test]
fn a_node_that_outlasts_its_stores_commits_nothing_until_the_backup_has_looked() {
    let pair = Pair::small();
    let (first, [backup, _standby]) = (&pair.sites[0], pair.tools());
    let [mut manager, mut open, mut idle] = [0; 3].map(|node| first.connect(node));
    rows(&mut manager, "BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'fee'");
    rows(&mut open, "BEGIN; INSERT INTO payments VALUES (2)");
    drop(backup);
    STORES.iter().for_each(|store| first.kill(store));
    std::thread::sleep(Duration::from_secs(4));
    first.up();
    assert!(open.batch_execute("COMMIT").is_err());
    assert!(manager.batch_execute("COMMIT PREPARED 'fee'").is_err());
    assert!(idle.batch_execute("INSERT INTO payments VALUES (3)").is_err());
    await_closing(&pair, 0);
    let _backup = pair.tool(0);
    eventually("no other site has taken over, so it opens", || takes_writes(first));
    assert!(pair.run(0, PAYMENTS).is_empty());
}

/// The first site steps down, is opened without the repository, and then pairs anew.
fn abandon_step_down(pair: &Pair, backup: Background) -> Background {
    step_down(pair, 0);
    succeed(&mut pair.command(0, "promote --accept-loss"));
    drop(backup);
    let mut backup = pair.tool(0);
    backup.output_line();
    backup
}

#[test]
fn a_handover_that_was_abandoned_gives_no_right_to_take_over() {
    let pair = Pair::small();
    let [backup, standby] = pair.tools();
    step_down(&pair, 0);
    drop(standby);
    let backup = abandon_step_down(&pair, backup);
    pair.run(0, "INSERT INTO payments VALUES (1)");
    stop(backup);
    assert!(fail(&mut pair.command(1, "promote --from")).contains("gone on since it stepped down"));
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    assert_eq!(pair.run(1, PAYMENTS), ["1"]);
}

#[test]
fn a_switchover_brings_no_slots_of_an_abandoned_one() {
    let pair = Pair::small();
    let [backup, _standby] = pair.tools();
    let create =
        |name| format!("SELECT pg_create_logical_replication_slot('{name}', 'test_decoding')");
    pair.run(0, &create("old"));
    let _backup = abandon_step_down(&pair, backup);
    pair.run(0, &create("new"));
    step_down(&pair, 0);
    succeed(&mut pair.command(1, "promote --from"));
    assert_eq!(pair.run(1, "SELECT slot_name FROM pg_replication_slots"), ["new"]);
}

fn keyed(pair: &Pair, site: usize, line: &str, key: Option<&str>) -> Command {
    with_key(&pair.sites[site], &words(line), pair.sites[0].scratch(), key)
}

fn keyed_tool(pair: &Pair, site: usize, key: &str) -> Background {
    let line = ["backup --follow --paired --to", "standby --paired --from"][site];
    let mut tool = Background::start(&mut keyed(pair, site, line, Some(key)));
    tool.output_line();
    tool
}

#[test]
fn a_promotion_with_a_wrong_key_writes_nothing() {
    let pair = Pair::small();
    let _tools = [0, 1].map(|site| keyed_tool(&pair, site, "k"));
    for key in [None, Some("x")] {
        let refusal = fail(&mut keyed(&pair, 1, "promote --accept-loss --from", key));
        assert!(refusal.contains("key") && !claim(&pair, 1).exists(), "{refusal}");
    }
    succeed(&mut keyed(&pair, 1, "promote --accept-loss --from", Some("k")));
    await_closing(&pair, 0);
}

#[test]
fn a_claim_that_cannot_be_read_withholds_writes_until_that_is_settled() {
    let pair = Pair::small();
    let [mut backup, _standby] = pair.tools();
    std::fs::write(claim(&pair, 1), "damaged").unwrap();
    await_closing(&pair, 0);
    std::fs::remove_file(claim(&pair, 1)).unwrap();
    eventually("it opens again", || takes_writes(&pair.sites[0]));

    std::fs::write(claim(&pair, 1), "damaged").unwrap();
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    eventually("the next claim closes the site for good", || backup.has_ended());
    succeed(&mut pair.command(0, "lost-commits"));
}

fn all_beneath(path: &Path) -> Vec<PathBuf> {
    let inner = if path.is_dir() { files(path) } else { Vec::new() };
    inner.iter().flat_map(|it| all_beneath(it)).chain([path.to_owned()]).collect()
}

#[test]
fn root_leaves_only_files_that_the_services_can_read() {
    const SERVICE: u32 = 65534;
    let (mut pair, home) = (Pair::small(), tempfile::tempdir().unwrap());
    if home.path().metadata().unwrap().uid() != 0 {
        return eprintln!("skipped: it needs root");
    }
    // The services get there by a group that is not their files'.
    std::os::unix::fs::chown(&home, None, Some(SERVICE - 1)).unwrap();
    std::fs::set_permissions(&home, PermissionsExt::from_mode(0o750)).unwrap();
    pair.archive = home.path().join("archive");
    drop(pair.tools());
    for file in all_beneath(&pair.archive) {
        std::os::unix::fs::chown(file, Some(SERVICE), Some(SERVICE)).unwrap();
    }
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    assert!(claim(&pair, 1).exists());
    for file in all_beneath(&pair.archive) {
        assert_eq!(file.metadata().unwrap().uid(), SERVICE, "{file:?}");
    }
}

#[test]
fn a_spare_closes_the_site_while_the_backup_at_work_is_cut_off() {
    let pair = Pair::new(start("--nodes 1"), start("--nodes 1"), true);
    let bucket = pair.bucket.as_ref().unwrap();
    let relay = Relay::to(&bucket.address);
    let backup = pair.sites[0].tidepool(&words("backup --follow --paired --to"));
    let mut at_work = Background::start(&mut bucket.by(&relay.address(), backup));
    at_work.output_line();
    let (mut standby, mut spare) = (pair.tool(1), pair.tool(0));
    standby.output_line();
    while !spare.error_line().contains("waits as a spare") {}
    relay.cut();
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    // It would take over only after two minutes, and say so after that.
    while !spare.error_line().contains("closing this site for good") {}
    await_closing(&pair, 0);
}

#[test]
fn a_lost_claim_is_not_made_again() {
    let pair = Pair::small();
    let _tools = pair.tools();
    pair.switch_to(1);
    std::fs::remove_file(claim(&pair, 1)).unwrap();
    succeed(&mut pair.command(0, "promote --accept-loss --from"));
    assert!(claim(&pair, 2).exists());
    await_closing(&pair, 1);
}

#[test]
fn a_takeover_whose_claim_is_lost_still_closes_the_old_site() {
    let pair = Pair::small();
    drop(pair.tools());
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    std::fs::remove_file(claim(&pair, 1)).unwrap();
    let mut backup = pair.tool(0);
    while !backup.error_line().contains("another site has taken over") {}
    await_closing(&pair, 0);
    assert!(fail(&mut pair.command(0, "promote --from")).contains("has taken over"));
}

#[test]
fn a_backup_whose_sites_file_is_lost_still_heeds_a_claim() {
    let pair = Pair::small();
    drop(pair.tools());
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    let is_of_site = |it: &PathBuf| it.file_name().unwrap().to_string_lossy().starts_with("site-");
    files(&pair.archive).into_iter().filter(is_of_site).try_for_each(std::fs::remove_file).unwrap();
    assert!(fail(&mut pair.command(0, "backup --follow --paired --to")).contains("has taken over"));
    await_closing(&pair, 0);
}

#[test]
fn a_replaced_site_does_not_end_its_pairing_before_it_is_deposed() {
    let pair = Pair::small();
    drop(pair.tools());
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    for line in ["backup --retire --to", "backup --retire --unpair --to"] {
        assert!(fail(&mut pair.command(0, line)).contains("what only it has"));
    }
    pair.sites[0].kill("node0");
    pair.sites[0].up();
    await_closing(&pair, 0);
}

#[test]
fn retiring_the_old_copy_of_a_repository_leaves_the_sites_paired() {
    let mut pair = Pair::small();
    pair.tools().into_iter().for_each(stop);
    let old = std::mem::replace(&mut pair.archive, pair.sites[0].scratch().join("moved"));
    succeed(Command::new("cp").arg("-a").arg(&old).arg(&pair.archive));
    let _tools = pair.tools();
    let retire = || succeed(pair.sites[0].tidepool(&words("backup --retire --to")).arg(&old));
    assert!(retire().contains("was keeping nothing"));
    // So it looks once the live repository has begun another series.
    let whole = old.with_extension("whole");
    std::fs::rename(&old, &whole).unwrap();
    std::fs::create_dir(&old).unwrap();
    for file in files(&whole).iter().filter(|it| it.is_file()) {
        std::fs::copy(file, old.join(file.file_name().unwrap())).unwrap();
    }
    assert!(retire().contains("was keeping nothing"));
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    await_closing(&pair, 0);
}

#[test]
fn a_claim_that_led_to_no_takeover_does_not_count_after_a_new_pairing() {
    let pair = Pair::small();
    let [mut backup, standby] = pair.tools();
    drop(standby);
    // What a promotion leaves that was interrupted just after its claim.
    let rehearsal = pair.sites[1].scratch().join("rehearsal");
    succeed(Command::new("cp").arg("-a").arg(&pair.archive).arg(&rehearsal));
    succeed(pair.sites[1].tidepool(&words("promote --accept-loss --from")).arg(&rehearsal));
    std::fs::copy(rehearsal.join(claim(&pair, 1).file_name().unwrap()), claim(&pair, 1)).unwrap();
    await_closing(&pair, 0);
    eventually("it is deposed", || backup.has_ended());

    succeed(&mut pair.command(0, "promote --accept-loss"));
    pair.tool(0).output_line();
    assert!(claim(&pair, 2).exists());
}
