//! Where a slot starts, who may use it, and how it ends.

use tidepool_testbed::{RawClient, eventually, rows, sqlstate};

use super::Consumer;
use crate::start;

const CHANGES: &str =
    "SELECT data FROM pg_logical_slot_get_changes('one', NULL, NULL) WHERE data LIKE 'table%'";

#[test]
fn a_slot_starts_just_after_its_snapshot_and_waits_for_a_large_transaction() {
    let cluster = start("--nodes 2");
    let [mut writer, mut client] = [0, 1].map(|node| cluster.connect(node));
    rows(&mut client, "CREATE TABLE t (n int PRIMARY KEY)");
    rows(
        &mut writer,
        "SET tidepool.transaction_memory = '1kB'; BEGIN; INSERT INTO t SELECT generate_series(1, 5000)",
    );

    let mut consumer = Consumer::connect(&cluster, 0);
    consumer.0.query("CREATE_REPLICATION_SLOT one LOGICAL test_decoding").send();
    let unready = "SELECT active, confirmed_flush_lsn IS NULL FROM pg_replication_slots";
    eventually("the slot is being made", || rows(&mut client, unready) == ["t|t"]);
    rows(&mut client, "INSERT INTO t VALUES (-1)");
    (0..3).for_each(|_| drop(rows(&mut client, "SELECT pg_current_wal_lsn()")));
    assert_eq!(rows(&mut client, unready), ["t|t"]);
    rows(&mut writer, "COMMIT");
    let answer = consumer.0.lines();
    let snapshot = answer[0].split(',').nth(2).unwrap().trim();

    rows(&mut writer, "INSERT INTO t VALUES (-2)");
    rows(
        &mut client,
        &format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '{snapshot}'"
        ),
    );
    assert_eq!(rows(&mut client, "SELECT count(*), min(n) FROM t; COMMIT"), ["5001|-1"]);
    assert_eq!(rows(&mut client, CHANGES), ["table public.t: INSERT: n[integer]:-2"]);
}

#[test]
fn a_slot_has_one_user_and_a_temporary_one_goes_with_that() {
    let cluster = start("--nodes 2");
    let (mut client, mut consumer) = (cluster.connect(1), Consumer::connect(&cluster, 0));
    rows(
        &mut client,
        "CREATE USER clerk PASSWORD 'secret'; CREATE USER copier REPLICATION PASSWORD 'secret'",
    );
    let log_in = |user, kind| {
        RawClient::log_in_with(
            cluster.port(0),
            "secret",
            &[("user", user), ("database", "tidepool"), ("replication", kind)],
        )
        .err()
    };
    assert_eq!(log_in("clerk", "database").as_deref(), Some("FATAL 42501"));
    assert_eq!(log_in("copier", "true").as_deref(), Some("FATAL 0A000"));
    assert_eq!(log_in("copier", "database"), None);

    assert_eq!(consumer.ask("CREATE_REPLICATION_SLOT one LOGICAL wal2json"), ["ERROR 0A000"]);
    consumer.ask("CREATE_REPLICATION_SLOT brief TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT");
    consumer.ask("CREATE_REPLICATION_SLOT one LOGICAL test_decoding");
    assert_eq!(consumer.ask("START_REPLICATION SLOT one LOGICAL 7/0"), ["ERROR 22023"]);
    let mut consumer = consumer.start("one").unwrap();
    assert_eq!(sqlstate(&mut client, CHANGES), "55006");
    assert_eq!(sqlstate(&mut client, "SELECT pg_drop_replication_slot('brief')"), "55006");

    let slots = "SELECT slot_name, temporary, active FROM pg_replication_slots ORDER BY 1";
    assert_eq!(rows(&mut client, slots), ["brief|t|t", "one|f|t"]);
    rows(
        &mut client,
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE NOT temporary",
    );
    while consumer.next().is_some() {}
    eventually("its slots are given up", || rows(&mut client, slots) == ["one|f|f"]);

    rows(&mut client, "CREATE DATABASE other");
    let mut other =
        cluster.config(0).dbname("other").connect(tidepool_testbed::postgres::NoTls).unwrap();
    assert_eq!(sqlstate(&mut other, CHANGES), "55000");
    rows(&mut other, "SELECT pg_create_logical_replication_slot('two', 'test_decoding')");
    rows(&mut other, "CREATE TABLE secrets AS SELECT 1");
    assert_eq!(rows(&mut client, CHANGES), [""; 0]);
    rows(&mut client, "DROP DATABASE other WITH (FORCE)");
    assert_eq!(rows(&mut client, slots), ["one|f|f"]);
}

#[test]
fn a_slot_that_falls_too_far_behind_fails_and_the_others_go_on() {
    let cluster = start("--nodes 1");
    let mut client = cluster.connect(0);
    rows(&mut client, "CREATE TABLE t (n int PRIMARY KEY, filler text)");
    rows(&mut client, "SELECT pg_create_logical_replication_slot('one', 'test_decoding')");
    rows(
        &mut client,
        "SET LOCAL max_slot_wal_keep_size = '1MB'; SELECT pg_create_logical_replication_slot('late', 'test_decoding')",
    );
    let late = "SELECT wal_status, safe_wal_size / 100000 FROM pg_replication_slots WHERE slot_name = 'late'";
    let insert = |first| {
        format!(
            "INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series({first}, {first} + 599) n"
        )
    };

    rows(&mut client, &insert(0));
    rows(&mut client, "SELECT pg_current_wal_lsn()");
    assert_eq!(rows(&mut client, late), ["reserved|4"]);
    rows(&mut client, &insert(600));
    eventually("the slot is lost", || rows(&mut client, late)[0].starts_with("lost"));
    assert_eq!(Consumer::connect(&cluster, 0).start("late").err().as_deref(), Some("ERROR 55000"));
    assert_eq!(rows(&mut client, CHANGES).len(), 1200);

    // With the last slot the feed ends. The next one begins another.
    rows(&mut client, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    rows(&mut client, "DELETE FROM t WHERE n > 0");
    rows(&mut client, "SELECT pg_create_logical_replication_slot('one', 'test_decoding')");
    rows(&mut client, "DELETE FROM t; DROP TABLE IF EXISTS absent");
    rows(&mut client, "DROP TABLE t");
    assert_eq!(rows(&mut client, CHANGES), ["table public.t: DELETE: n[integer]:0"]);
}

#[test]
fn a_large_transaction_changes_rows_that_it_has_just_rewritten() {
    let cluster = start("--nodes 1");
    let mut client = cluster.connect(0);
    rows(
        &mut client,
        "CREATE TABLE t (n int PRIMARY KEY, v int); CREATE TABLE other (n int); INSERT INTO t SELECT generate_series(1, 2000)",
    );
    rows(&mut client, "SELECT pg_create_logical_replication_slot('one', 'test_decoding')");
    for (round, kind) in ["numeric", "int", "text"].into_iter().enumerate() {
        rows(
            &mut client,
            &format!(
                "SET tidepool.transaction_memory = '1kB'; INSERT INTO other SELECT generate_series(1, 500); ALTER TABLE t ALTER v TYPE {kind};
                 DELETE FROM t WHERE n % 10 = {round}; UPDATE t SET v = n WHERE n % 10 = 9"
            ),
        );
        let changes = rows(&mut client, CHANGES);
        let count = |what| {
            changes.iter().filter(|it| it.starts_with(&format!("table public.t: {what}"))).count()
        };
        assert_eq!(["INSERT", "UPDATE", "DELETE"].map(count), [0, 200, 200]);
    }
}

#[test]
fn arguments_go_by_their_names() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    let create = |flag| {
        format!(
            "SELECT pg_create_logical_replication_slot(plugin => 'test_decoding', slot_name => 'one', {flag} => true)"
        )
    };
    assert_eq!(sqlstate(client, &create("twophase")), "0A000");
    assert_eq!(sqlstate(client, &create("lasting")), "42883");
    assert_eq!(sqlstate(client, &create("failover")), "0A000");
    for option in ["(FAILOVER)", "(failover 'on')", "FAILOVER"] {
        let command = format!("CREATE_REPLICATION_SLOT s LOGICAL pgoutput {option}");
        assert_eq!(Consumer::connect(&cluster, 0).ask(&command), ["ERROR 0A000"]);
    }
    let by_position =
        "SELECT pg_create_logical_replication_slot('one', 'pgoutput', false, false, true)";
    assert_eq!(sqlstate(client, by_position), "0A000");
    rows(client, &create("failover").replace("true", "false"));
    assert_eq!(rows(client, "SELECT slot_name, temporary FROM pg_replication_slots"), ["one|f"]);
    rows(
        client,
        "SELECT pg_logical_emit_message(false, message => 'hello'::text, prefix => 'p', flush => true)",
    );
    let read = "SELECT data FROM pg_logical_slot_get_changes(upto_nchanges => 9, upto_lsn => NULL, slot_name => 'one')";
    assert_eq!(rows(client, read), ["message: transactional: 0 prefix: p, sz: 5 content:hello"]);
}

#[test]
fn a_slot_can_be_without_a_limit() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    let setting = "SELECT setting, unit FROM pg_settings WHERE name = 'max_slot_wal_keep_size'";
    assert_eq!(rows(client, &format!("SET max_slot_wal_keep_size = -1; {setting}")), ["-1|kB"]);
    rows(client, "SELECT pg_create_logical_replication_slot('one', 'test_decoding')");
    rows(client, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)");
    rows(client, "SELECT pg_current_wal_lsn()");
    let status = "SELECT wal_status, safe_wal_size IS NULL FROM pg_replication_slots";
    assert_eq!(rows(client, status), ["reserved|t"]);
    assert_eq!(rows(client, CHANGES).len(), 1);
}
