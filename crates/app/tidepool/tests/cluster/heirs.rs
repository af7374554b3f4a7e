//! What a restored or promoted cluster knows of its source's transactions.

use tidepool_testbed::{eventually, rows, sqlstate, succeed};

use crate::archives::{followed, stop};
use crate::backups::restore;
use crate::live_trees::heir_of;
use crate::outcomes::status;
use crate::start;
use crate::takeovers::standing_by;

#[test]
fn it_gives_no_id_of_a_transaction_that_it_lacks() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let (archive, teller) = (first.scratch().join("archive"), &mut first.connect(0));
    let draw = "BEGIN; SELECT pg_current_xact_id(); COMMIT;";
    let kept = rows(teller, draw).remove(0);
    let prepared = rows(teller, "BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'open'");
    let (backup, _standby) = (followed(&first, &archive), standing_by(&second, &archive));
    stop(backup);
    let lost = rows(teller, &draw.repeat(2500));
    succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
    for heir in [second, restore(&archive, &[])] {
        let teller = &mut heir.connect(0);
        let new = rows(teller, &draw.repeat(600));
        assert_eq!(status(teller, lost[2499].parse().unwrap()), "aborted");
        assert!(!new.iter().any(|id| lost.contains(id)));
        let oldest = "SELECT pg_snapshot_xmin(pg_current_snapshot())";
        assert_eq!(rows(teller, oldest), prepared);
        rows(teller, "COMMIT PREPARED 'open'");
        let last: u64 = rows(teller, &draw.repeat(600))[599].parse().unwrap();
        assert_eq!(rows(teller, oldest), [(last + 1).to_string()]);
        for id in [&kept, &prepared[0], &new[0]] {
            assert_eq!(status(teller, id.parse().unwrap()), "committed");
        }
        for id in [&lost[0], &lost[2499]] {
            assert_eq!(status(teller, id.parse().unwrap()), "aborted");
        }
    }
}

#[test]
fn a_large_prepared_transaction_keeps_the_rows_that_it_has_only_locked() {
    let mut cluster = heir_of(start("--nodes 1"), "restore", |first| {
        let client = &mut first.connect(0);
        rows(client, "CREATE TABLE accounts (id int PRIMARY KEY)");
        rows(client, "INSERT INTO accounts SELECT generate_series(1, 20000)");
        rows(client, "SET tidepool.transaction_memory = '64kB'");
        rows(client, "BEGIN; SELECT count(*) FROM (SELECT FROM accounts FOR SHARE) locked");
        rows(client, "PREPARE TRANSACTION 'settlement'");
    });
    let deletion = "SET lock_timeout = '100ms'; DELETE FROM accounts WHERE id = 7";
    for command in ["promote", "restore"] {
        assert_eq!(sqlstate(&mut cluster.connect(0), deletion), "55P03", "before {command}");
        cluster = heir_of(cluster, command, |_| {});
    }
    let client = &mut cluster.connect(0);
    assert_eq!(sqlstate(client, deletion), "55P03");
    rows(client, "COMMIT PREPARED 'settlement'");
    rows(client, "DELETE FROM accounts WHERE id = 7");
    assert_eq!(rows(client, "SELECT count(*) FROM accounts"), ["19999"]);
}

#[test]
fn the_status_tells_a_standby_after_a_restart_and_no_longer_after_a_promotion() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let archive = first.scratch().join("archive");
    drop((followed(&first, &archive), standing_by(&second, &archive)));
    let says_standby = || {
        let status = second.tidepool(&["status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains("A standby")
    };
    second.down();
    second.up();
    eventually("it says so", says_standby);
    second.pause("store2");
    succeed(&mut second.tidepool(&["promote"]));
    second.resume("store2");
    eventually("it no longer does", || !says_standby());
}
