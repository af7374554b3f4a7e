//! An archive has few gaps, and a standby goes on across them.

use std::path::Path;
use std::time::Duration;

use tidepool_testbed::{Background, Cluster, eventually, fail, rows, sqlstate, succeed};

use crate::archives::{clone_of, followed, operator_of, stop};
use crate::backups::{files, restore, wait_for_the_archive};
use crate::copies::side_by_side;
use crate::standby::eventually_has;
use crate::start;
use crate::takeovers::standing_by;

const DIGEST: &str = "SELECT count(*), sum(balance), sum(hashtext(accounts::text)) FROM accounts";
const SPILLING: &str = "BEGIN; SET LOCAL tidepool.transaction_memory = '64kB'";

fn bank() -> Cluster {
    let bank = start("--nodes 1");
    let schema = "CREATE TABLE accounts (id int PRIMARY KEY, balance int, memo text);
        CREATE INDEX ON accounts (balance); CREATE TABLE doomed AS SELECT 1;
        CREATE TABLE fees (id int PRIMARY KEY, total int); INSERT INTO fees VALUES (1, 0);
        INSERT INTO accounts SELECT n, n, repeat(md5(n::text), 8) FROM generate_series(1, 40000) n";
    rows(&mut bank.connect(0), schema);
    bank
}

/// A large transaction on 2,000 accounts.
fn prepare(bank: &Cluster, name: &str, first: u32) {
    let update = format!(
        "UPDATE accounts SET balance = -balance WHERE id BETWEEN {first} AND {first} + 1999"
    );
    rows(&mut bank.connect(0), &format!("{SPILLING}; {update}; PREPARE TRANSACTION '{name}'"));
}

/// The next backup starts a new series.
pub fn break_off(bank: &Cluster, backup: Background, archive: &Path) {
    stop(backup);
    succeed(bank.tidepool(&["backup", "--retire", "--to"]).arg(archive));
    bank.down();
    bank.up();
}

/// Its base is fuzzy.
fn followed_under_load(bank: &Cluster, archive: &Path) -> Background {
    let teller = &mut bank.connect(0);
    std::thread::scope(|scope| {
        let backup = scope.spawn(|| followed(bank, archive));
        for id in (20_000..30_000).cycle().take_while(|_| !backup.is_finished()) {
            let payment = format!("UPDATE accounts SET balance = balance + 1 WHERE id = {id}");
            rows(teller, &format!("{payment}; UPDATE fees SET total = total + 1 WHERE id = 1"));
        }
        backup.join().unwrap()
    })
}

#[test]
fn a_standby_goes_on_in_a_new_series_and_shows_nothing_in_between() {
    let (first, second) = (bank(), start("--nodes 2"));
    let archive = first.scratch().join("archive");
    let (backup, _standby) = (followed(&first, &archive), standing_by(&second, &archive));
    for (name, id) in [("commits", 1), ("fails", 3000), ("stays", 6000)] {
        prepare(&first, name, id);
    }
    let before = rows(&mut first.connect(0), DIGEST);
    break_off(&first, backup, &archive);
    let teller = &mut first.connect(0);
    for statement in [
        "COMMIT PREPARED 'commits'",
        "ROLLBACK PREPARED 'fails'",
        "UPDATE accounts SET balance = id WHERE id < 100",
        "UPDATE accounts SET balance = 0 WHERE id BETWEEN 3000 AND 3100",
        "UPDATE accounts SET memo = upper(memo) WHERE id > 15000",
        "DELETE FROM accounts WHERE id BETWEEN 12000 AND 14000 OR id > 39000",
        "INSERT INTO accounts VALUES (-1, 5), (50000, 5)",
        "DROP TABLE doomed; CREATE TABLE fresh AS SELECT generate_series(1, 3)",
    ] {
        rows(teller, statement);
    }
    prepare(&first, "new", 1000);
    let backup = followed_under_load(&first, &archive);
    let (reader, state) = (&mut second.connect(1), format!("{DIGEST}; TABLE fees; TABLE fresh"));
    let invariant = "SELECT count(*), sum(balance) - (SELECT total FROM fees), sum(hashtext(memo)) FROM accounts";
    eventually("it has crossed", || rows(reader, DIGEST) != before);
    assert_eq!(rows(reader, invariant), rows(teller, invariant));
    eventually_has(reader, &state, &rows(teller, &state));
    assert_eq!(sqlstate(reader, "TABLE doomed"), "42P01");

    stop(backup);
    succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
    for site in [&first, &second] {
        for name in ["stays", "new"] {
            rows(&mut site.connect(0), &format!("COMMIT PREPARED '{name}'"));
        }
    }
    second.down();
    second.up();
    assert_eq!(rows(&mut second.connect(0), &state), rows(teller, &state));
    succeed(&mut second.tidepool(&["check"]));
}

#[test]
fn a_crossing_that_was_cut_short_leaves_no_trace_and_a_promotion_can_make_another() {
    let (first, heirs) = (bank(), [start("--nodes 1"), start("--nodes 1")]);
    let archive = first.scratch().join("archive");
    let backup = followed(&first, &archive);
    let standbys = heirs.each_ref().map(|heir| standing_by(heir, &archive));
    let before = rows(&mut first.connect(0), DIGEST);
    let mut readers = heirs.each_ref().map(|heir| heir.connect(0));
    readers.iter_mut().for_each(|reader| _ = rows(reader, "BEGIN; TABLE doomed"));
    break_off(&first, backup, &archive);
    rows(
        &mut first.connect(0),
        "DROP TABLE doomed; UPDATE accounts SET balance = 0 WHERE id < 900",
    );
    let backup = followed(&first, &archive);
    for heir in &heirs {
        let watcher = &mut heir.connect(0);
        eventually("the last turn waits", || {
            !rows(watcher, "TABLE tidepool_lock_waits").is_empty()
        });
    }
    drop(standbys);
    break_off(&first, backup, &archive);
    rows(&mut first.connect(0), "UPDATE accounts SET balance = id WHERE id < 500");
    stop(followed(&first, &archive));

    succeed(&mut heirs[0].tidepool(&["promote"]));
    succeed(heirs[1].tidepool(&["promote", "--from"]).arg(&archive));
    for (heir, expected) in heirs.iter().zip([before, rows(&mut first.connect(0), DIGEST)]) {
        assert_eq!(rows(&mut heir.connect(0), DIGEST), expected);
        rows(&mut heir.connect(0), "UPDATE accounts SET balance = 1 WHERE id < 900");
        succeed(&mut heir.tidepool(&["check"]));
    }
}

#[test]
fn a_standby_gets_past_a_segment_that_is_lost() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let archive = first.scratch().join("archive");
    let backup = followed(&first, &archive);
    drop(standing_by(&second, &archive));
    let segments = || files(&files(&archive)[0].join("log"));
    let unread = segments().len();
    rows(&mut first.connect(0), "CREATE TABLE payments AS SELECT 1");
    eventually("there are more", || segments().len() > unread + 2);
    stop(backup);
    std::fs::remove_file(&segments()[unread]).unwrap();
    stop(followed(&first, &archive));
    succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert_eq!(rows(&mut second.connect(0), "TABLE payments"), ["1"]);
}

#[test]
fn all_nodes_can_restart_in_turn_between_two_segments() {
    let cluster = start("--nodes 2");
    let archive = cluster.scratch().join("archive");
    rows(&mut cluster.connect(0), "CREATE TABLE payments (id int)");
    stop(followed(&cluster, &archive));
    for node in [0, 1, 0] {
        rows(&mut cluster.connect(node), "INSERT INTO payments VALUES (1)");
        cluster.terminate(&format!("node{node}"));
        cluster.up();
    }
    stop(followed(&cluster, &archive));
    assert_eq!(files(&archive).len(), 1);
    assert_eq!(rows(&mut restore(&archive, &[]).connect(0), "TABLE payments").len(), 3);
}

#[test]
fn without_its_old_series_a_standby_crosses_only_to_one_with_all_its_commits() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let [archive, clones] = ["archive", "clones"].map(|name| first.scratch().join(name));
    let clone = clone_of(&first);
    rows(&mut first.connect(0), "CREATE TABLE payments AS SELECT 1");
    stop(followed(&first, &archive));
    let (backup, standby) = (followed(&first, &archive), standing_by(&second, &archive));
    rows(&mut first.connect(0), "INSERT INTO payments VALUES (2)");
    stop(backup);
    let total = "SELECT sum(amount) FROM payments AS _ (amount)";
    eventually("it follows", || rows(&mut second.connect(0), total) == ["3"]);
    drop(standby);

    // A full stop takes the clone's timestamps past the standby's.
    break_off(&clone, followed(&clone, &clones), &clones);
    stop(followed(&clone, &clones));
    let refusal = fail(second.tidepool(&["promote", "--from"]).arg(&clones));
    assert!(refusal.contains("has a gap") && refusal.contains("the right repository"), "{refusal}");

    std::fs::remove_dir_all(&files(&archive)[0]).unwrap();
    rows(&mut first.connect(0), "INSERT INTO payments VALUES (4)");
    stop(followed(&first, &archive));
    drop(standing_by(&second, &archive));
    succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert_eq!(rows(&mut second.connect(0), total), ["7"]);
}

#[test]
fn a_standby_takes_the_rest_of_a_segment_that_was_written_anew() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let (archive, teller) = (first.scratch().join("archive"), &mut first.connect(0));
    rows(
        teller,
        "CREATE TABLE fees (id int PRIMARY KEY, total int); INSERT INTO fees VALUES (1, 0)",
    );
    let backup = followed(&first, &archive);
    let segments = || files(&files(&archive)[0].join("log"));
    let of_base = segments().len();
    eventually("there are more", || segments().len() > of_base);
    rows(teller, "UPDATE fees SET total = total + 1 WHERE id = 1");
    stop(backup);
    drop(standing_by(&second, &archive));
    std::fs::remove_file(segments().last().unwrap()).unwrap();
    rows(teller, "UPDATE fees SET total = total + 10 WHERE id = 1");
    stop(followed(&first, &archive));
    succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert_eq!(rows(&mut second.connect(0), "SELECT total FROM fees"), ["11"]);
}

#[test]
fn a_promotion_needs_consent_while_commits_reach_a_new_series() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let archive = first.scratch().join("archive");
    let backup = followed(&first, &archive);
    drop(standing_by(&second, &archive));
    break_off(&first, backup, &archive);
    let _backup = followed(&first, &archive);
    assert_is_in_use(&first, &second, &archive);
}

#[test]
fn a_promotion_needs_consent_while_commits_reach_its_own_series_beside_an_abandoned_one() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let [archive, other] = ["archive", "other"].map(|name| first.scratch().join(name));
    let _backup = followed(&first, &archive);
    drop(standing_by(&second, &archive));
    // As if two backups had been started at once.
    stop(followed(&first, &other));
    let abandoned = files(&other).remove(0);
    std::fs::rename(&abandoned, archive.join(abandoned.file_name().unwrap())).unwrap();
    assert_is_in_use(&first, &second, &archive);
}

fn assert_is_in_use(first: &Cluster, second: &Cluster, archive: &Path) {
    let mut teller = first.connect(0);
    rows(&mut teller, "CREATE TABLE payments (id int)");
    let payment = "INSERT INTO payments VALUES (1); SELECT pg_sleep(0.02)";
    std::thread::spawn(move || while teller.batch_execute(payment).is_ok() {});
    let refusal = fail(second.tidepool(&["promote", "--from"]).arg(archive));
    assert!(refusal.contains("keep reaching the archive"), "{refusal}");
}

#[test]
fn a_promotion_needs_consent_while_an_idle_first_site_is_still_reading_its_rows() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let archive = first.scratch().join("archive");
    let backup = followed(&first, &archive);
    drop(standing_by(&second, &archive));
    break_off(&first, backup, &archive);
    let fill = "SELECT repeat('x', 500000) FROM generate_series(1, 120)";
    rows(&mut first.connect(0), &format!("CREATE TABLE payments AS {fill}"));
    let mut slow = first.tidepool(&["backup", "--follow", "--mib-per-second", "1", "--to"]);
    let slow = Background::start(slow.arg(&archive).args(["--jobs", "1"]));
    let has_begun = || files(&archive).get(1).is_some_and(|it| it.join("log/0000000000").exists());
    eventually("a new series has begun", has_begun);
    let refusal = fail(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert!(refusal.contains("is still writing"), "{refusal}");

    drop(slow);
    let _backup = followed(&first, &archive);
    succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert_eq!(rows(&mut second.connect(0), "SELECT count(*) FROM payments"), ["120"]);
}

#[test]
fn a_standby_that_has_applied_no_segment_goes_on_without_its_old_series() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let (archive, teller) = (first.scratch().join("archive"), &mut first.connect(0));
    rows(teller, "CREATE TABLE payments (id int)");
    // Each series ends in segments without writes, and so with no note after them.
    let idle_series = || {
        let _backup = followed(&first, &archive);
        wait_for_the_archive(&archive);
    };
    idle_series();
    drop(standing_by(&second, &archive));
    std::fs::remove_dir_all(&files(&archive)[0]).unwrap();
    rows(teller, "INSERT INTO payments VALUES (1)");
    idle_series();
    succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
    assert_eq!(rows(&mut second.connect(0), "TABLE payments"), ["1"]);
}

/// Each update is too large for a crossing's last turn. One of the two is prepared at an end of the gap.
#[test]
fn a_standby_crosses_a_gap_in_which_a_large_transactions_rows_change_twice() {
    let update = "UPDATE documents SET version = 2 * version + 1";
    let prepare = format!("{SPILLING}; {update}; PREPARE TRANSACTION 'large'");
    let (prepare, commit) = (prepare.as_str(), "COMMIT PREPARED 'large'");
    let cases: [[&[&str]; 3]; 2] =
        [[&[prepare], &[commit, update], &[]], [&[], &[update, prepare], &[commit]]];
    side_by_side(cases, |[before, within, after]| {
        let [first, second] = [(); 2].map(|()| start("--nodes 1 --cache-mib 1024"));
        let archive = first.scratch().join("archive");
        let run = |all: &[&str]| all.iter().for_each(|sql| _ = rows(&mut first.connect(0), sql));
        run(&[
            "CREATE TABLE documents (id int PRIMARY KEY, version int, body text);
            INSERT INTO documents SELECT n, 0, repeat('x', 100000) FROM generate_series(1, 1400) n",
        ]);
        run(before);
        let backup = followed(&first, &archive);
        drop(standing_by(&second, &archive));
        break_off(&first, backup, &archive);
        run(within);
        let backup = followed(&first, &archive);
        run(after);
        stop(backup);
        succeed(second.tidepool(&["promote", "--from"]).arg(&archive));
        let versions = "SELECT version, count(*) FROM documents GROUP BY 1";
        assert_eq!(rows(&mut second.connect(0), versions), ["3|1400"]);
    });
}

#[test]
fn neither_commits_nor_the_archive_give_way_when_the_logs_fill_while_the_backup_is_away() {
    side_by_side([None, Some("node1")], |victim| {
        let cluster = start("--nodes 2 --threads 1");
        let archive = cluster.scratch().join("archive");
        let schema = "CREATE TABLE documents (id int PRIMARY KEY, body text);
            INSERT INTO documents SELECT generate_series(0, 15); CREATE TABLE edits (id int, number int)";
        rows(&mut cluster.connect(0), schema);
        stop(followed(&cluster, &archive));
        // Each log gets 80 MB of ordinary commits.
        side_by_side(0..16, |id| {
            let edits = format!(
                "DO $$ BEGIN FOR n IN 1..334 LOOP
                    UPDATE documents SET body = repeat(md5(n::text), 940) WHERE id = {id};
                    INSERT INTO edits VALUES ({id}, n); COMMIT;
                 END LOOP; END $$"
            );
            rows(&mut cluster.connect(id % 2), &edits);
        });
        victim.into_iter().for_each(|victim| cluster.kill(victim));
        let backup = followed(&cluster, &archive);
        assert_eq!(files(&archive).len(), 1);
        stop(backup);
        let state = "SELECT count(*), sum(number) FROM edits; SELECT md5(body) FROM documents";
        let expected = rows(&mut cluster.connect(0), state);
        assert_eq!(rows(&mut restore(&archive, &[]).connect(0), state), expected);
    });
}

#[test]
fn all_nodes_can_be_evicted_at_once_and_join_again() {
    let cluster = start("--nodes 2");
    let (archive, nodes) = (cluster.scratch().join("archive"), ["node0", "node1"]);
    rows(&mut cluster.connect(0), "CREATE TABLE payments (id int)");
    let backup = followed(&cluster, &archive);
    let (operator, runtime) = (operator_of(&cluster), tokio::runtime::Runtime::new().unwrap());
    let members = || runtime.block_on(operator.view()).unwrap().members;
    let pay = || {
        (0..2).for_each(|it| _ = rows(&mut cluster.connect(it), "INSERT INTO payments VALUES (1)"))
    };
    for _ in 0..2 {
        pay();
        let before = members();
        nodes.iter().for_each(|node| cluster.pause(node));
        eventually("all are evicted", || members().is_empty());
        nodes.iter().for_each(|node| cluster.resume(node));
        eventually("all have joined", || members().len() == before.len());
        nodes.iter().for_each(|node| cluster.wait_until_ready(node));
        pay();
    }
    wait_for_the_archive(&archive);
    stop(backup);
    assert_eq!(files(&archive).len(), 1);
    assert_eq!(rows(&mut restore(&archive, &[]).connect(0), "TABLE payments").len(), 8);
}

#[test]
fn the_first_node_to_join_again_need_not_have_been_the_last_to_be_evicted() {
    let cluster = start("--nodes 2 --threads 1");
    let archive = cluster.scratch().join("archive");
    let _backup = followed(&cluster, &archive);
    let (operator, runtime) = (operator_of(&cluster), tokio::runtime::Runtime::new().unwrap());
    let await_members = |count| {
        let has_them =
            || runtime.block_on(operator.view()).is_ok_and(|it| it.members.len() == count);
        eventually("the members have changed", has_them);
    };
    cluster.pause("node0");
    await_members(1);
    wait_for_the_archive(&archive);
    cluster.pause("node1");
    await_members(0);
    cluster.resume("node0");
    await_members(1);
    wait_for_the_archive(&archive);
    cluster.resume("node1");
    await_members(2);
    wait_for_the_archive(&archive);
    assert_eq!(files(&archive).len(), 1);
}

/// Without most stores, the nodes have no leases. With most but not the logs' own, they have leases and can't commit.
#[test]
fn the_archive_outlasts_a_long_outage() {
    let cases = [
        ("", "store1 store2"),
        ("", "store0 store1 store2"),
        ("", "node0 node1"),
        ("", "node0 node1 store0 store1 store2"),
        ("--stores 6", "store3 store4 store5"),
    ];
    side_by_side(cases, |(shape, victims)| {
        let cluster = start(&format!("--nodes 2 --threads 1 {shape}"));
        let archive = cluster.scratch().join("archive");
        rows(&mut cluster.connect(0), "CREATE TABLE payments AS SELECT 1");
        let backup = followed(&cluster, &archive);
        let mut tellers = [0, 1].map(|node| cluster.connect(node));
        victims.split(' ').for_each(|victim| cluster.pause(victim));
        std::thread::scope(|scope| {
            for teller in &mut tellers {
                scope.spawn(|| teller.batch_execute("INSERT INTO payments VALUES (2)").ok());
            }
            std::thread::sleep(Duration::from_secs(36));
            victims.split(' ').for_each(|victim| cluster.resume(victim));
        });
        cluster.wait_until_ready("node0");
        wait_for_the_archive(&archive);
        assert_eq!(files(&archive).len(), 1, "{victims}");
        stop(backup);
        let expected = rows(&mut cluster.connect(0), "TABLE payments ORDER BY 1");
        let restored = restore(&archive, &[]);
        assert_eq!(rows(&mut restored.connect(0), "TABLE payments ORDER BY 1"), expected);
    });
}
