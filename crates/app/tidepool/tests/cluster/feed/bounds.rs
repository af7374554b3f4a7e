//! What the feed keeps of a transaction grows no faster than what that has logged, and it keeps nothing of other tables.

use tidepool_testbed::rows;

use crate::snapshots::{clients, run, value};
use crate::start;

/// The capture could not keep up with increments that each stand for a megabyte. One that is not admitted takes a lock.
#[test]
fn only_narrow_rows_of_a_followed_table_are_incremented_without_a_lock() {
    let cluster = start("--nodes 3");
    let [mut first, mut second, mut reader] = clients(&cluster);
    run(
        &mut first,
        "CREATE TABLE pictures (id int PRIMARY KEY, views int, body text) WITH (increments = deferred);
         INSERT INTO pictures VALUES (1, 0, ''), (2, 0, repeat('x', 100000))",
    );
    run(&mut second, "SET lock_timeout = '2s'");
    let mut overlaps = |id| {
        let view = format!("UPDATE pictures SET views = views + 1 WHERE id = {id}");
        run(&mut first, &format!("BEGIN; {view}"));
        let answer = second.query(&view).lines();
        run(&mut first, "COMMIT");
        answer == ["UPDATE 1"]
    };
    assert!(overlaps(2));
    run(&mut reader, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    assert!(overlaps(1) && !overlaps(2));
    let views = "SELECT string_agg(substring(data FROM 'views.integer.:(\\d)'), '')
        FROM pg_logical_slot_get_changes('s', NULL, NULL)";
    assert_eq!(value(&mut reader, views), "123");
    run(&mut reader, "SELECT pg_drop_replication_slot('s')");
    assert!(overlaps(2));
}

#[test]
fn a_purge_takes_no_room_for_its_old_rows_and_each_change_has_its_own_position() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE documents (id int PRIMARY KEY, body text);
         INSERT INTO documents SELECT n, repeat('x', 10000) FROM generate_series(1, 600) n",
    );
    rows(client, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    rows(client, "DELETE FROM documents WHERE id > 300");
    rows(client, "SET tidepool.transaction_memory = '1kB'; DELETE FROM documents");
    let positions = "SELECT count(DISTINCT lsn), max(lsn) - min(lsn) < 100000
        FROM pg_logical_slot_peek_changes('s', NULL, NULL) WHERE data LIKE '%DELETE%'";
    assert_eq!(rows(client, positions), ["600|t"]);
}
