//! What must not end a consumer's stream, or its node.

use tidepool_testbed::rows;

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
