//! What must not end a consumer's stream, or its node.

use tidepool_testbed::{rows, sqlstate};

use super::Consumer;
use crate::start;

#[test]
fn a_deep_row_filter_is_applied() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    let nest = |inner, _| format!("(({0}{inner}) <= ({0}true))", "id,".repeat(99));
    let filter = (0..100).fold("(id > 5) IS TRUE".to_owned(), nest);
    rows(client, "CREATE TABLE t (id int PRIMARY KEY)");
    rows(client, &format!("CREATE PUBLICATION p FOR TABLE t WHERE ({filter} AND id < 2)"));
    rows(client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    rows(client, "INSERT INTO t VALUES (1), (2)");
    let inserts = "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL,
        'proto_version', '1', 'publication_names', 'p') WHERE get_byte(data, 0) = ascii('I')";
    assert_eq!(rows(client, inserts), ["1"]);
}

#[test]
fn a_stream_outlasts_the_statement_timeout() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    rows(client, "CREATE TABLE t (id int PRIMARY KEY)");
    rows(client, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    let mut consumer = Consumer::connect(&cluster, 0);
    consumer.ask("SET statement_timeout = '200ms'");
    let mut consumer = consumer.start("s").unwrap();
    for id in 0..2 {
        rows(client, &format!("SELECT pg_sleep(0.5); INSERT INTO t VALUES ({id})"));
        let mut messages = std::iter::repeat_with(|| consumer.next().expect("the stream goes on"));
        let (position, _) = messages.find(|it| it.1 == "COMMIT").unwrap();
        consumer.confirm(position);
    }
}

/// The three commits are sent at once, so that the feed stores them in one chunk.
#[test]
fn a_commit_that_cannot_be_decoded_keeps_back_neither_of_its_neighbours() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE good (id int); CREATE TABLE bad (id int, one int, other int);
        CREATE PUBLICATION p FOR TABLE good, bad (one); CREATE PUBLICATION q FOR TABLE bad (other)";
    rows(client, schema);
    rows(client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    rows(client, "SELECT pg_create_logical_replication_slot('all', 'test_decoding')");
    let commits = "DO $$ BEGIN INSERT INTO good VALUES (1); COMMIT;
        INSERT INTO bad VALUES (2); COMMIT; INSERT INTO good VALUES (3); END $$";
    rows(client, commits);
    let ends =
        "SELECT lsn FROM pg_logical_slot_peek_changes('all', NULL, NULL) WHERE data ~ '^COMMIT'";
    let ends = rows(client, ends);
    let inserts = |until: &str| {
        format!(
            "SELECT count(*) FROM pg_logical_slot_get_binary_changes('s', '{until}', NULL,
             'proto_version', '1', 'publication_names', 'p,q') WHERE get_byte(data, 0) = ascii('I')"
        )
    };
    assert_eq!(rows(client, &inserts(&ends[0])), ["1"]);
    assert_eq!(sqlstate(client, &inserts(&ends[2])), "0A000");
    rows(client, &format!("SELECT pg_replication_slot_advance('s', '{}')", ends[1]));
    assert_eq!(rows(client, &inserts(&ends[2])), ["1"]);
}
