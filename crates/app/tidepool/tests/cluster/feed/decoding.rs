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

#[test]
fn objects_go_by_the_names_that_they_had_at_the_change() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    let schema = "CREATE SCHEMA books; CREATE TABLE books.ledger (); CREATE TABLE ledger (); CREATE ROLE clerk;
        CREATE TYPE mood AS ENUM (); CREATE FUNCTION books.f(int) RETURNS int RETURN 1;
        CREATE DOMAIN place AS regnamespace; CREATE TYPE duty AS (who regrole, what regtype[]);
        CREATE TABLE t (tab regclass PRIMARY KEY, duties duty[], at place, f regprocedure, n int);
        CREATE PUBLICATION p FOR TABLE t";
    rows(client, schema);
    rows(client, "SELECT pg_create_logical_replication_slot('text', 'test_decoding')");
    rows(client, "SELECT pg_create_logical_replication_slot('binary', 'pgoutput')");
    for sql in [
        "INSERT INTO t VALUES ('ledger', ARRAY[('clerk', '{mood,int}')::duty], 'books', 'books.f(int)', 0)",
        "SET search_path = books, public; INSERT INTO t VALUES ('ledger'); RESET search_path",
        "ALTER TABLE ledger RENAME TO old; ALTER ROLE clerk RENAME TO teller;
         ALTER TYPE mood RENAME TO temper; ALTER SCHEMA books RENAME TO shelf",
        "UPDATE t SET n = n + 1 WHERE tab = 'old'::regclass",
        "ALTER TABLE old RENAME TO older; DELETE FROM t WHERE n = 1; DROP TABLE older",
        "DROP TABLE shelf.ledger; DELETE FROM t",
    ] {
        rows(client, sql);
    }
    let changes = r"SELECT regexp_replace(regexp_replace(data, ' \w+\[[^:]+\]:', ' ', 'g'), '\d{5,}', 'OID')
        FROM pg_logical_slot_peek_changes('text', NULL, NULL) WHERE data ~ '^table'";
    let expected = [
        r#"INSERT: 'ledger' '{"(clerk,\"{mood,integer}\")"}' 'books' 'books.f(integer)' 0"#,
        "INSERT: 'books.ledger' null null null null",
        r#"UPDATE: 'old' '{"(teller,\"{temper,integer}\")"}' 'shelf' 'shelf.f(integer)' 1"#,
        "DELETE: 'older'",
        "DELETE: 'OID'",
    ];
    assert_eq!(rows(client, changes), expected.map(|it| format!("table public.t: {it}")));

    rows(client, "SET search_path = ''");
    let keys = r"SELECT substring(encode(data, 'escape') FROM '(?:public|books)\.(?:ledger|older|old)')
        FROM pg_logical_slot_peek_binary_changes('binary', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
        WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D') LIMIT 4";
    assert_eq!(rows(client, keys), ["public.ledger", "books.ledger", "public.old", "public.older"]);
}

#[test]
fn a_function_in_from_runs_once_for_all_outer_rows() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    let schema =
        "CREATE TABLE accounts AS SELECT generate_series(1, 3) AS id; CREATE TABLE inbox (id int);
        CREATE FUNCTION take() RETURNS SETOF int LANGUAGE sql AS 'DELETE FROM inbox RETURNING id';
        CREATE VIEW taken AS SELECT t FROM take() t";
    rows(client, schema);
    rows(client, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    for query in [
        "SELECT id FROM accounts WHERE EXISTS
            (SELECT FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table%:' || id)",
        "SELECT (SELECT t FROM take() t WHERE t = id) FROM accounts",
        "SELECT (SELECT t FROM taken WHERE t = id) FROM accounts",
        "SELECT id FROM accounts WHERE id IN (SELECT t FROM take() WITH ORDINALITY u (t, n) WHERE t <= id)",
        "SELECT t FROM accounts, LATERAL (SELECT t FROM take() t WHERE t >= id ORDER BY t LIMIT 1) u",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT t FROM r, take() t WHERE t = n + 1) TABLE r",
        "UPDATE accounts SET id = id RETURNING (SELECT t FROM take() t WHERE t = id)",
    ] {
        // A second execution calls it again.
        for _ in 0..2 {
            rows(client, "INSERT INTO inbox VALUES (1), (2), (3)");
            let mut found = rows(client, query);
            found.sort();
            assert_eq!(found, ["1", "2", "3"], "{query}");
            rows(client, "DELETE FROM inbox");
        }
    }
}
