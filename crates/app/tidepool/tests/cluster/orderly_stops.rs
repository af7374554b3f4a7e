//! A site that is stopped in good order leaves all its commits in the archive, or says that it has not.

use std::path::Path;

use tidepool_testbed::{Background, Cluster, Relay, eventually, fail, rows, succeed};

use crate::archives::followed;
use crate::backups::restore;
use crate::standby::Bucket;
use crate::start;

/// Stops the site in the midst of payments, and sees that the archive has each that was acknowledged.
fn loses_nothing(stop: impl FnOnce(&Cluster)) {
    let (bank, archive) = (start("--nodes 2"), tempfile::tempdir().unwrap());
    rows(&mut bank.connect(0), "CREATE TABLE payments (id int PRIMARY KEY)");
    let backup = followed(&bank, archive.path());
    let mut teller = bank.connect(0);
    let paying = std::thread::spawn(move || {
        let mut pay = |id| teller.batch_execute(&format!("INSERT INTO payments VALUES ({id})"));
        (0..).take_while(|&id| pay(id).is_ok()).count()
    });
    let watcher = &mut bank.connect(1);
    eventually("it pays", || !rows(watcher, "TABLE payments LIMIT 1").is_empty());
    stop(&bank);
    drop(backup);
    let acknowledged = paying.join().unwrap();
    assert_eq!(count(archive.path(), acknowledged), [acknowledged.to_string()]);
}

fn count(archive: &Path, below: usize) -> Vec<String> {
    let sql = format!("SELECT count(*) FROM payments WHERE id < {below}");
    rows(&mut restore(archive, &[]).connect(0), &sql)
}

#[test]
fn down_lets_the_backup_store_every_commit() {
    loses_nothing(Cluster::down);
}

#[test]
fn so_do_nodes_that_are_stopped_in_turn() {
    loses_nothing(|bank| ["node1", "node0"].into_iter().for_each(|node| bank.terminate(node)));
}

#[test]
fn down_fails_if_the_backup_cannot_reach_its_place() {
    let bank = start("--nodes 1");
    let bucket = Bucket::start(&bank);
    let link = Relay::to(&bucket.address);
    let mut backup = bucket.by(&link.address(), bank.tidepool(&["backup", "--follow", "--to"]));
    let mut backup = Background::start(&mut backup);
    backup.output_line();
    link.cut();
    rows(&mut bank.connect(0), "CREATE TABLE payments AS SELECT 1");
    let complaint = fail(&mut bank.tidepool(&["down"]));
    assert!(complaint.contains("did not store the last commits"), "{complaint}");
    assert!(succeed(&mut bank.tidepool(&["down"])).contains("Nothing was running"));
}

#[test]
fn a_stop_just_after_a_start_loses_nothing_in_silence() {
    let (bank, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    rows(&mut bank.connect(0), "CREATE TABLE payments (id int)");
    let backup = followed(&bank, archive.path());
    bank.down();
    bank.up();
    rows(&mut bank.connect(0), "INSERT INTO payments VALUES (0)");
    let down = bank.tidepool(&["down"]).output().unwrap();
    drop(backup);
    if down.stderr.is_empty() {
        assert_eq!(count(archive.path(), 1), ["1"]);
    }
}

#[test]
fn a_backup_that_has_been_silent_since_the_start_is_not_forgotten() {
    let (bank, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    let backup = followed(&bank, archive.path());
    backup.pause();
    bank.kill_all();
    bank.up();
    let complaint = bank.tidepool(&["down"]).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&complaint).contains("may lack the last commits"));
}
