//! Once the feed has shown a change of a row, it shows every later one, whenever their writers began.

use tidepool_testbed::{Cluster, RawClient};

use crate::ddl_beside_queues::{connect, queue};
use crate::snapshots::{run, value};

const ADD: &str = "UPDATE fees SET total = total + 1 WHERE id = 1";
const PUBLISH: &str = "ALTER PUBLICATION p ADD TABLE fees";

fn start() -> (Cluster, [RawClient; 3]) {
    let cluster = crate::start("--nodes 2");
    let mut clients = [0, 1, 0].map(|node| connect(&cluster, node));
    let schema = "CREATE TABLE fees (id int PRIMARY KEY, total int); CREATE PUBLICATION p";
    run(&mut clients[0], schema);
    run(&mut clients[0], "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    (cluster, clients)
}

/// Leaves the table with one row, and unpublished.
fn reset(admin: &mut RawClient) {
    run(admin, "DROP PUBLICATION p; CREATE PUBLICATION p");
    run(admin, "DELETE FROM fees; INSERT INTO fees VALUES (1, 0)");
}

/// How many rows the feed has sent since the last call.
fn changes(admin: &mut RawClient) -> String {
    let count = "SELECT count(*) FROM pg_logical_slot_get_binary_changes('s', NULL, NULL,
        'proto_version', '1', 'publication_names', 'p') WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D')";
    value(admin, count)
}

#[test]
fn a_writer_that_waits_while_its_table_is_published_is_sent() {
    let (_cluster, [mut admin, mut holder, mut waiter]) = start();
    let overwrite = "UPDATE fees SET total = 200";
    let upsert =
        "INSERT INTO fees VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = fees.total + 1";
    let after_a_read = format!("BEGIN; TABLE fees; SAVEPOINT s; {ADD}; COMMIT");
    let cases = [
        (overwrite, ADD),
        (overwrite, upsert),
        (overwrite, &after_a_read),
        ("DELETE FROM fees", "INSERT INTO fees VALUES (1, 5)"),
    ];
    for (of_holder, of_waiter) in cases {
        reset(&mut admin);
        run(&mut holder, "BEGIN; UPDATE fees SET total = 100");
        queue(&mut waiter, of_waiter, &mut admin);
        run(&mut admin, PUBLISH);
        run(&mut holder, &format!("{of_holder}; COMMIT"));
        assert!(!waiter.lines().concat().contains("ERROR"), "{of_waiter}");
        assert_eq!(changes(&mut admin), "2", "{of_waiter}");
    }
}

#[test]
fn an_open_increment_that_shares_its_row_is_not_committed_unsent() {
    let (_cluster, [mut admin, mut first, mut second]) = start();
    for setting in ["deferred", "lazy"] {
        for client in [&mut first, &mut second] {
            run(client, &format!("SET tidepool.increments = {setting}"));
        }
        // Other definitions are no concern of a deferred increment.
        for (change, ending) in
            [(PUBLISH, "ERROR 40001"), ("COMMENT ON SCHEMA public IS ''", "COMMIT")]
        {
            reset(&mut admin);
            run(&mut first, &format!("BEGIN; {ADD}"));
            run(&mut second, &format!("BEGIN; {ADD}"));
            run(&mut admin, change);
            run(&mut first, "ROLLBACK");
            let got = second.query("COMMIT").lines();
            assert!(got == [ending] || setting == "lazy" && got == ["ERROR 40001"], "{got:?}");
        }
    }
}

#[test]
fn a_shared_increment_beside_a_temporary_table_minds_only_its_own_tables_definitions() {
    let (_cluster, [mut admin, mut first, mut second]) = start();
    run(&mut admin, "CREATE TABLE other (id int)");
    run(&mut second, "CREATE TEMP TABLE scratch (id int)");
    for (change, ending) in
        [("ALTER TABLE other ADD note text", "COMMIT"), (PUBLISH, "ERROR 40001")]
    {
        reset(&mut admin);
        for client in [&mut first, &mut second] {
            run(client, "SET tidepool.increments = lazy");
            run(client, &format!("BEGIN; {ADD}"));
        }
        queue(&mut second, "COMMIT", &mut admin);
        run(&mut admin, change);
        run(&mut first, "ROLLBACK");
        assert_eq!(second.lines(), [ending], "{change}");
    }
}

/// The last value of each row that the feed has sent since the last call.
fn totals(admin: &mut RawClient) -> String {
    let all = "SELECT coalesce(string_agg(substring(encode(data, 'escape') FROM '[0-9]$'), ' '), '')
        FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
        WHERE chr(get_byte(data, 0)) = 'U'";
    value(admin, all)
}

#[test]
fn a_prepared_increment_is_sent_by_the_publications_that_came_after_it() {
    let (_cluster, [mut admin, mut early, mut late]) = start();
    for client in [&mut early, &mut late] {
        run(client, "SET tidepool.increments = deferred");
    }
    let inserts =
        "ALTER PUBLICATION p SET (publish = 'insert'); ALTER PUBLICATION p ADD TABLE fees";
    let filtered = "ALTER PUBLICATION p ADD TABLE fees WHERE (id > 1)";
    for (before, change, sent) in [
        ("", PUBLISH, "1 2"),
        (inserts, "ALTER PUBLICATION p SET (publish = 'update')", "1 2"),
        (filtered, "ALTER PUBLICATION p SET TABLE fees", "1 2"),
        (PUBLISH, "DROP PUBLICATION p; CREATE PUBLICATION p", "2"),
        (PUBLISH, "ALTER PUBLICATION p SET TABLE fees WHERE (id > 1)", "2"),
        (PUBLISH, "ALTER PUBLICATION p SET (publish = 'insert')", "2"),
        (PUBLISH, "ALTER PUBLICATION p SET TABLE fees (id)", "1 2"),
        ("ALTER TABLE fees REPLICA IDENTITY FULL", PUBLISH, "1 2"),
        ("CREATE PUBLICATION other FOR TABLE fees", PUBLISH, "1 2"),
    ] {
        reset(&mut admin);
        run(&mut admin, &format!("SELECT; {before}"));
        totals(&mut admin);
        run(&mut early, &format!("BEGIN; {ADD}; PREPARE TRANSACTION 'x'"));
        run(&mut admin, change);
        run(&mut late, ADD);
        run(&mut admin, "COMMIT PREPARED 'x'");
        assert_eq!(totals(&mut admin), sent, "{before}; {change}");
    }
}

#[test]
fn a_prepared_increment_is_not_sent_without_its_key() {
    let (_cluster, [mut admin, mut payer, _]) = start();
    run(&mut payer, "SET tidepool.increments = deferred");
    for (before, listing, sent) in [
        ("", "(total)", ""),
        ("", "WHERE (total > 0)", ""),
        (PUBLISH, "(total)", "1"),
        ("ALTER TABLE fees REPLICA IDENTITY NOTHING", "", ""),
    ] {
        reset(&mut admin);
        run(&mut admin, &format!("SELECT; {before}"));
        run(&mut payer, &format!("BEGIN; {ADD}; PREPARE TRANSACTION 'x'"));
        run(&mut admin, &format!("ALTER PUBLICATION p SET TABLE fees {listing}"));
        run(&mut admin, "COMMIT PREPARED 'x'");
        assert_eq!(totals(&mut admin), sent, "{before}; {listing}");
    }
}
