//! After `accept-loss`, new commits may take positions that a consumer has passed.

use tidepool_testbed::{Client, eventually, rows, sqlstate, succeed};

use super::Consumer;
use crate::start;

/// Returns a position after it.
fn pay(teller: &mut Client, memo: &str) -> String {
    rows(teller, &format!("INSERT INTO payments VALUES ('{memo}')"));
    rows(teller, "SELECT pg_current_wal_lsn()").remove(0)
}

#[test]
fn only_a_consumer_that_has_lost_commits_is_refused() {
    let cluster = start("--nodes 1 --threads 1");
    let teller = &mut cluster.connect(0);
    rows(teller, "CREATE TABLE payments (memo text)");
    for slot in ["ahead", "level", "advanced_ahead", "advanced_level", "by_sql", "nowhere"] {
        rows(
            teller,
            &format!("SELECT pg_create_logical_replication_slot('{slot}', 'test_decoding')"),
        );
    }
    let kept = pay(teller, "kept");
    // A restart gives store 2 every write so far.
    cluster.down();
    cluster.up();
    cluster.kill("store2");
    let lost = pay(&mut cluster.connect(0), "lost");
    for name in ["node0", "store0", "store1"] {
        cluster.kill(name);
    }
    ["store0", "store1"].into_iter().for_each(|store| cluster.wipe(store));
    ["store0", "store1", "store2"].into_iter().for_each(|store| cluster.restart(store));
    eventually("the status names the step", || {
        let status = cluster.tidepool(&["status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains("`tidepool accept-loss --commits-may-be-lost`")
    });
    succeed(&mut cluster.tidepool(&["accept-loss", "--commits-may-be-lost"]));
    cluster.restart("node0");
    cluster.wait_until_ready("node0");

    let teller = &mut cluster.connect(0);
    assert_eq!(rows(teller, "TABLE payments"), ["kept"]);
    let second = pay(teller, "second");
    pay(teller, "third");
    for (slot, position) in [("advanced_ahead", &lost), ("advanced_level", &kept)] {
        rows(teller, &format!("SELECT pg_replication_slot_advance('{slot}', '{position}')"));
    }
    let changes = "SELECT data FROM pg_logical_slot_get_changes('by_sql', NULL, NULL)";
    assert_eq!(sqlstate(teller, changes), "55000");
    assert!(rows(teller, changes).concat().contains("third"));
    let nowhere = "0/0".to_owned();
    let first_change = |slot, position| {
        let mut consumer = Consumer::connect(&cluster, 0).start_at(slot, position)?;
        let mut texts = std::iter::repeat_with(|| consumer.next().unwrap().1);
        Ok::<_, String>(texts.find(|text| text.contains("INSERT")).unwrap())
    };
    let is_free = "SELECT bool_or(active) FROM pg_replication_slots";
    for (slot, position, expected) in [
        ("ahead", &lost, "ERROR 55000"),
        ("ahead", &lost, "ERROR 55000"),
        ("level", &kept, "second"),
        ("level", &second, "third"),
        ("advanced_ahead", &lost, "ERROR 55000"),
        ("advanced_level", &kept, "second"),
        ("advanced_level", &second, "third"),
        ("nowhere", &nowhere, "ERROR 55000"),
        ("nowhere", &lost, "ERROR 55000"),
        ("nowhere", &nowhere, "kept"),
    ] {
        eventually("the last consumer has gone", || rows(teller, is_free) == ["f"]);
        let (Ok(answer) | Err(answer)) = first_change(slot, position);
        assert!(answer.contains(expected), "{slot} at {position}: {answer}");
    }
}
