//! Bulk that takes long to reach the stores evicts no one, and a page that a recovery can't read stops only its own table.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tidepool_testbed::postgres::Client;
use tidepool_testbed::postgres::error::SqlState;
use tidepool_testbed::{Cluster, eventually, rows};

use crate::backups::files;
use crate::control::behind_relays;
use crate::start;

#[test]
fn a_commit_that_takes_seconds_to_reach_the_stores_evicts_no_one() {
    let cluster = start("--nodes 2 --threads 1");
    let (relays, _running) = behind_relays(&cluster, "node0");
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE scans (id int PRIMARY KEY, scan bytea)").unwrap();
    let era = cluster.metric("tidepool_era");
    // About 2.5 MB a second.
    relays.iter().for_each(|relay| relay.set_delay(Duration::from_millis(25)));
    let scan = Vec::from_iter(rand::random_iter::<u8>().take(15 << 20));
    client.execute("INSERT INTO scans VALUES (1, $1)", &[&scan]).unwrap();
    assert_eq!(cluster.metric("tidepool_era"), era);
}

/// Returns how many copies there were.
fn damage_all(cluster: &Cluster, bytes: &[u8]) -> usize {
    let mut count = 0;
    for path in (0..3).flat_map(|it| files(&cluster.dir().join(format!("store{it}/pages")))) {
        let Ok(contents) = fs::read(&path) else { continue };
        for (at, _) in contents.windows(bytes.len()).enumerate().filter(|(_, it)| *it == bytes) {
            let file = fs::File::options().write(true).open(&path).unwrap();
            file.write_all_at(b"damage", at as u64).unwrap();
            count += 1;
        }
    }
    count
}

/// The table `slips` has one leaf, which is stored, and has the bytes that are returned.
fn start_with_slips() -> (Cluster, Vec<u8>) {
    let cluster = start("--nodes 2 --threads 1 --placement pages");
    let scan = Vec::from_iter(rand::random_iter::<u8>().take(200));
    let mut client = cluster.connect(0);
    let tables = "CREATE TABLE other (id int); CREATE TABLE slips (id int PRIMARY KEY, scan bytea)";
    client.batch_execute(tables).unwrap();
    client.execute("INSERT INTO slips VALUES (1, $1)", &[&scan]).unwrap();
    await_trimmed_logs(&cluster);
    (cluster, scan)
}

fn await_trimmed_logs(cluster: &Cluster) {
    eventually("the logs are trimmed", || cluster.metric("tidepool_untrimmed_log_bytes") == 0.0);
}

fn assert_only_slips_fails(client: &mut Client) {
    client.batch_execute("INSERT INTO other VALUES (2)").unwrap();
    assert_eq!(rows(client, "SELECT count(*) FROM other WHERE id = 2"), ["1"]);
    for statement in ["TABLE slips", "INSERT INTO slips VALUES (9)", "ANALYZE slips"] {
        let error = client.batch_execute(statement).unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::DATA_CORRUPTED), "{statement}: {error:?}");
    }
}

#[test]
fn a_write_to_a_page_that_all_stores_have_lost_stops_no_other_table() {
    let (cluster, scan) = start_with_slips();
    let (mut client, mut doomed) = (cluster.connect(0), cluster.connect(1));
    client.batch_execute("INSERT INTO other VALUES (1)").unwrap();
    doomed.batch_execute("INSERT INTO slips VALUES (2)").unwrap();
    assert!(damage_all(&cluster, &scan) >= 3);
    doomed.batch_execute("INSERT INTO slips VALUES (3)").unwrap();
    cluster.kill("node1");

    client.batch_execute("INSERT INTO other VALUES (2)").unwrap();
    assert_eq!(rows(&mut client, "SELECT count(*) FROM other"), ["2"]);
    client.batch_execute("DROP TABLE slips").unwrap();
    await_trimmed_logs(&cluster);
}

#[test]
fn a_prepared_lock_on_a_page_that_all_stores_have_lost_stops_no_other_table() {
    let (cluster, scan) = start_with_slips();
    let (mut client, mut doomed) = (cluster.connect(0), cluster.connect(1));
    doomed.batch_execute("INSERT INTO slips VALUES (2)").unwrap();
    doomed.batch_execute("BEGIN; DELETE FROM slips WHERE id = 2; PREPARE TRANSACTION 'p'").unwrap();
    await_trimmed_logs(&cluster);
    assert!(damage_all(&cluster, &scan) >= 3);
    cluster.kill("node1");

    assert_only_slips_fails(&mut client);
    await_trimmed_logs(&cluster);
    client.batch_execute("COMMIT PREPARED 'p'").unwrap_err();
    client.batch_execute("ROLLBACK PREPARED 'p'").unwrap();
    client.batch_execute("TRUNCATE slips; INSERT INTO slips VALUES (2)").unwrap();
}

#[test]
fn a_slot_does_not_wait_for_the_lost_page_of_a_dropped_table() {
    let (cluster, scan) = start_with_slips();
    let (mut client, mut doomed) = (cluster.connect(0), cluster.connect(1));
    rows(&mut doomed, "ALTER TABLE slips ADD uses int; INSERT INTO slips VALUES (2, '', 0)");
    rows(&mut client, "CREATE PUBLICATION everything FOR ALL TABLES");
    rows(&mut client, "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')");
    // The capture must read the row of an increment.
    let mut add = |times| {
        (0..times)
            .for_each(|_| _ = rows(&mut doomed, "UPDATE slips SET uses = uses + 1 WHERE id = 2"));
    };
    add(60);
    assert!(damage_all(&cluster, &scan) >= 3);
    add(3);
    cluster.kill("node1");

    rows(&mut client, "INSERT INTO other VALUES (1)");
    rows(&mut client, "DROP TABLE slips");
    let peek = "SELECT FROM pg_logical_slot_peek_binary_changes(
        'slot', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything')";
    rows(&mut client, "SET statement_timeout = '2min'");
    // It succeeds if the capture has got ahead of the death.
    if let Err(error) = client.batch_execute(peek) {
        assert_eq!(error.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE), "{error:?}");
        assert!(format!("{error:?}").contains("a table with a lost page"), "{error:?}");
        await_trimmed_logs(&cluster);
    }
}
