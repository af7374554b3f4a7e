//! Changes that no log shows plainly still reach a slot, and a call that has moved one never says "retry".

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_testbed::RawClient;

use crate::snapshots::{clients, run, value};
use crate::start;

const COLUMNS: &str = "(id int PRIMARY KEY, note text)";

fn make_slot(client: &mut RawClient, plugin: &str) {
    run(client, &format!("SELECT pg_create_logical_replication_slot('s', '{plugin}')"));
}

/// Each run of changes of one table and kind, with its length.
fn runs(client: &mut RawClient) -> Vec<String> {
    let all = "SELECT string_agg(substring(data FROM 'public.(\\w+: \\w+)'), ',' ORDER BY n)
        FROM pg_logical_slot_get_changes('s', NULL, NULL) WITH ORDINALITY c (lsn, xid, data, n)";
    let all = value(client, all);
    let changes = Vec::from_iter(all.split(','));
    changes.chunk_by(PartialEq::eq).map(|run| format!("{} {}", run[0], run.len())).collect()
}

/// How many inserts, updates and deletions the publication `p` has had.
fn published(client: &mut RawClient) -> BTreeMap<char, usize> {
    let kinds = "SELECT string_agg(chr(get_byte(data, 0)), '') || '.' FROM
        pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')";
    let kinds = value(client, &format!("SELECT coalesce(({kinds}), '.')"));
    let counts = ['I', 'U', 'D'].map(|kind| (kind, kinds.matches(kind).count()));
    counts.into_iter().filter(|it| it.1 > 0).collect()
}

fn send_rows(loader: &mut RawClient, ids: std::ops::Range<u32>) {
    ids.for_each(|id| _ = loader.message(b'd', format!("{id}\t{:0100}\n", 0).as_bytes()));
    loader.send();
}

fn begin_load(loader: &mut RawClient) {
    run(loader, &format!("BEGIN; CREATE TABLE t {COLUMNS}"));
    assert_eq!(loader.query("COPY t FROM STDIN").send().receive().unwrap().0, b'G');
    send_rows(loader, 0..10);
}

fn finish_load(loader: &mut RawClient) {
    send_rows(loader, 10..20_000);
    assert_eq!(loader.message(b'c', &[]).lines(), ["COPY 20000"]);
}

#[test]
fn an_outbox_needs_no_publication_and_works_beside_a_batch() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        &format!(
            "CREATE TABLE outbox {COLUMNS}; CREATE TABLE t {COLUMNS};
             INSERT INTO t SELECT generate_series(1, 3000); INSERT INTO outbox VALUES (-1), (-2)"
        ),
    );
    make_slot(&mut client, "test_decoding");
    let mut check = |sql: &str, expected: &[&str]| {
        run(&mut client, &format!("BEGIN; {sql}; COMMIT"));
        assert_eq!(runs(&mut client), expected, "{sql}");
    };
    let event = "INSERT INTO outbox VALUES (1); DELETE FROM outbox WHERE id = 1";
    let [came, went, updated] = ["outbox: INSERT 1", "outbox: DELETE 1", "t: UPDATE 3000"];
    let batch = "UPDATE t SET note = 'paid'";
    let spilled = format!("SET LOCAL tidepool.transaction_memory = '64kB'; {batch}");
    check(event, &[came, went]);
    check(&format!("{batch}; {event}"), &[updated, came, went]);
    check(&format!("{event}; {batch}"), &[came, went, updated]);
    check(
        "INSERT INTO outbox SELECT id FROM t; DELETE FROM outbox WHERE id > 0",
        &["outbox: INSERT 1", "outbox: DELETE 1"].repeat(3000),
    );
    check(&format!("{spilled}; {event}"), &[came, went, updated]);
    check(
        &format!("{spilled}; {}", event.replace(';', &format!("; {batch};"))),
        &[came, went, updated],
    );

    // A row that was there before is no event, and one that stays follows the events with its key.
    let removal = |id| {
        format!("UPDATE outbox SET note = '' WHERE id = {id}; DELETE FROM outbox WHERE id = {id}")
    };
    check(&removal(-1), &[went]);
    check(&format!("{spilled}; {}", removal(-2)), &[went, updated]);
    check(&format!("{event}; INSERT INTO outbox VALUES (1)"), &[came, went, came]);
}

#[test]
fn a_large_write_is_sent_if_its_own_transaction_publishes_the_table() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        &format!(
            "CREATE SCHEMA books; SET search_path = public, books;
             CREATE TABLE root {COLUMNS} PARTITION BY RANGE (id); CREATE TABLE added {COLUMNS};
             CREATE TABLE attached {COLUMNS}; CREATE TABLE moved {COLUMNS};
             CREATE PUBLICATION p FOR TABLE root, TABLES IN SCHEMA books;
             SET tidepool.transaction_memory = '64kB'"
        ),
    );
    make_slot(&mut client, "pgoutput");
    for (table, publishing) in [
        ("added", "ALTER PUBLICATION p ADD TABLE added"),
        ("attached", "ALTER TABLE root ATTACH PARTITION attached DEFAULT"),
        ("moved", "ALTER TABLE moved SET SCHEMA books"),
    ] {
        run(&mut client, &format!("INSERT INTO {table} SELECT generate_series(1, 2000)"));
        run(&mut client, &format!("INSERT INTO {table} VALUES (0)"));
        let writes = format!(
            "UPDATE {table} SET note = ''; INSERT INTO {table} SELECT generate_series(2001, 5000)"
        );
        run(&mut client, &format!("{publishing}; {writes}"));
        assert_eq!(published(&mut client), [('I', 3000), ('U', 2001)].into(), "{table}");
    }
}

#[test]
fn a_load_that_began_before_its_publication_is_sent() {
    let cluster = start("--nodes 3");
    let [mut client, mut loader, ..] = clients(&cluster);
    make_slot(&mut client, "pgoutput");
    begin_load(&mut loader);
    run(&mut client, "CREATE PUBLICATION p FOR ALL TABLES");
    finish_load(&mut loader);
    run(&mut loader, "COMMIT");
    assert_eq!(published(&mut client), [('I', 20_000)].into());
}

#[test]
fn a_publication_waits_for_a_load_that_the_feed_could_not_show() {
    let cluster = start("--nodes 3");
    let [mut client, mut loader, ..] = clients(&cluster);
    make_slot(&mut client, "pgoutput");
    begin_load(&mut loader);
    finish_load(&mut loader);
    client.query("CREATE PUBLICATION p FOR ALL TABLES").send();
    assert!(client.is_silent_for(Duration::from_millis(500)));
    run(&mut loader, "COMMIT");
    assert_eq!(client.lines(), ["CREATE PUBLICATION"]);
}

#[test]
fn no_error_says_that_nothing_was_done_once_a_slot_has_moved() {
    let cluster = start("--nodes 3");
    let [mut client, mut rival, ..] = clients(&cluster);
    run(&mut client, &format!("CREATE TABLE t {COLUMNS}; INSERT INTO t VALUES (1)"));
    make_slot(&mut client, "test_decoding");
    for (call, error) in [
        ("pg_logical_slot_peek_changes('s', NULL, NULL)", "ERROR 40001"),
        ("pg_logical_slot_get_changes('s', NULL, NULL)", "ERROR 08007"),
        ("pg_replication_slot_advance('s', pg_current_wal_lsn())", "ERROR 08007"),
        ("pg_logical_emit_message(true, 'a', 'b')", "ERROR 40001"),
        ("pg_logical_emit_message(false, 'a', 'b')", "ERROR 08007"),
        ("pg_create_logical_replication_slot('more', 'pgoutput')", "ERROR 08007"),
        ("pg_drop_replication_slot('more')", "ERROR 08007"),
    ] {
        run(&mut client, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT {call}"));
        run(&mut rival, "UPDATE t SET note = 'first'");
        assert_eq!(client.query("UPDATE t SET note = 'second'").lines(), [error], "{call}");
        run(&mut client, "ROLLBACK");
    }
}

#[test]
fn a_moved_slot_is_remembered_until_its_transaction_ends() {
    let cluster = start("--nodes 3");
    let [mut client, mut rival, ..] = clients(&cluster);
    run(&mut client, &format!("CREATE TABLE t {COLUMNS}"));
    make_slot(&mut client, "test_decoding");
    run(&mut client, "INSERT INTO t VALUES (1)");
    for (call, error) in
        [("pg_logical_slot_get_changes('s', NULL, NULL)", "ERROR 08007"), ("1", "ERROR 40001")]
    {
        run(
            &mut client,
            &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT {call}; SAVEPOINT a"),
        );
        assert_eq!(client.query("INSERT INTO t VALUES (NULL)").lines(), ["ERROR 23502"]);
        run(&mut client, "ROLLBACK TO a");
        run(&mut rival, "UPDATE t SET note = 'first'");
        assert_eq!(client.query("UPDATE t SET note = 'second'").lines(), [error], "{call}");
        run(&mut client, "ROLLBACK");
    }
}

#[test]
fn the_transaction_that_makes_the_first_slot_sends_its_truncation_and_events() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        &format!(
            "CREATE TABLE outbox {COLUMNS}; CREATE TABLE t {COLUMNS}; INSERT INTO t VALUES (1)"
        ),
    );
    let event = "INSERT INTO outbox VALUES (1); DELETE FROM outbox";
    run(&mut client, &format!("BEGIN; SAVEPOINT a; {event}; ROLLBACK TO a"));
    make_slot(&mut client, "test_decoding");
    run(&mut client, &format!("TRUNCATE t; {event}; COMMIT"));
    assert_eq!(runs(&mut client), ["t: TRUNCATE 1", "outbox: INSERT 1", "outbox: DELETE 1"]);
}
