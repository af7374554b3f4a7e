//! Input is loaded or refused, and never dropped. What is stored can be read.

use std::time::Duration;

use tidepool_testbed::RawClient;

use crate::server::{TestServer, on_both};

/// The tag or the error, and then the rows of `t`. The data comes in pieces of `piece_bytes`.
fn copy(client: &mut RawClient, sql: &str, data: &[u8], piece_bytes: usize) -> String {
    client.query(sql);
    for piece in data.chunks(piece_bytes) {
        client.message(b'd', piece);
    }
    let outcome = client.message(b'c', b"").lines().concat();
    let rows = "WITH gone AS (DELETE FROM t RETURNING *) SELECT string_agg(gone::text, '' ORDER BY gone::text) FROM gone";
    format!("{outcome} {}", client.query(rows).lines()[0])
}

#[test]
fn copy_reads_every_kind_of_line_end_or_fails() {
    on_both(|connect| {
        let mut client = connect();
        client.query("CREATE TABLE t (a text)").lines();
        let file = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x01x\xff\xff";
        let (both, refused) = ("COPY 2 ((1)(2))", "ERROR 22P04 (NULL)");
        for (options, data, wanted) in [
            ("FORMAT csv, HEADER", &b"a\r1\r2\r"[..], both),
            ("FORMAT csv, HEADER", b"a\r\n1\r\n2", both),
            ("FORMAT text, HEADER", b"a\r1\r2", both),
            ("FORMAT text", b"1\r2\r\\.\r3\r", both),
            ("FORMAT text", b"1\r\n2\r\n\\.\r\n", both),
            ("FORMAT csv", b"\"1\r\"\n", "COPY 1 ((\"1\r\"))"),
            ("FORMAT csv, HEADER", b"a\r1\n2\n", refused),
            ("FORMAT csv, HEADER", b"a\n1\r2\n", refused),
            ("FORMAT text", b"1\r\n2\n", refused),
            ("FORMAT csv", b"1\n\"2", refused),
            ("FORMAT csv", b"1\n\\.", "COPY 2 ((\"\\\\.\")(1))"),
            ("FORMAT binary", file, "COPY 1 ((x))"),
            ("FORMAT binary", &[&file[..], file].concat(), refused),
        ] {
            for piece_bytes in [1, 100] {
                let sql = format!("COPY t FROM STDIN ({options})");
                assert_eq!(copy(&mut client, &sql, data, piece_bytes), wanted, "{sql}: {data:?}");
            }
        }
    });
}

/// PostgreSQL 15 reports success for these, and leaves rows out.
#[test]
fn copy_fails_at_an_end_marker_within_a_line_or_a_header_that_never_ends() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE t (a text)").lines();
    for (options, data) in [
        ("FORMAT text", "1\n2\\.\n3\n"),
        ("FORMAT csv, HEADER", "\"a\n1\n2\n"),
        ("FORMAT csv", "1\n\\.\n3\n"),
    ] {
        let sql = format!("COPY t FROM STDIN ({options})");
        assert_eq!(copy(&mut client, &sql, data.as_bytes(), 100), "ERROR 22P04 (NULL)", "{sql}");
    }
}

#[test]
fn copy_computes_a_default_after_the_earlier_rows_and_before_its_condition() {
    on_both(|connect| {
        let mut client = connect();
        client.query("CREATE TABLE t (a int, line int DEFAULT 7)").lines();
        let sql = "COPY t (a) FROM STDIN WHERE a < line";
        assert_eq!(copy(&mut client, sql, b"1\n9\n", 100), "COPY 1 ((1,7))");
        client
            .query(
                "CREATE FUNCTION lines() RETURNS int LANGUAGE sql AS 'SELECT count(*)::int FROM t'",
            )
            .lines();
        let sql = "COPY t (a) FROM STDIN WHERE lines() < 1";
        assert_eq!(copy(&mut client, sql, b"1\n2\n", 100), "COPY 1 ((1,7))");
        client.query("ALTER TABLE t ALTER line SET DEFAULT lines()").lines();
        assert_eq!(
            copy(&mut client, "COPY t (a) FROM STDIN", b"5\n6\n", 100),
            "COPY 2 ((5,0)(6,1))"
        );
    });
}

#[test]
fn copy_does_not_commit_for_part_of_a_sync() {
    let server = TestServer::start();
    let (mut client, mut other) = (server.connect(), server.connect());
    client.query("CREATE TABLE t (a text)").lines();
    client.extended("COPY t FROM STDIN").message(b'd', b"a row\n").message(b'c', b"");
    client.bytes(b"S").send();
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(other.query("SELECT count(*) FROM t").lines()[0], "(0)");
    assert_eq!(client.bytes(b"\0\0\0\x04").lines(), ["COPY 1"]);
    assert_eq!(other.query("SELECT count(*) FROM t").lines()[0], "(1)");
}

#[test]
fn a_document_that_has_grown_past_the_parsers_limit_is_read_back() {
    let server = TestServer::start();
    let mut client = server.connect();
    let members = r#"{"a":true,"b":true,"c":null,"d":null,"e":null,"f":true,"g":true,"h":true},"#;
    let document = format!("('[' || rtrim(repeat('{members}', 80000), ',') || ']')::jsonb");
    client.query(&format!("CREATE TABLE t (doc jsonb); INSERT INTO t VALUES ({document})")).lines();
    assert_eq!(client.query("UPDATE t SET doc = doc || doc").lines(), ["UPDATE 1"]);
    assert_eq!(client.query("SELECT jsonb_array_length(doc) FROM t").lines()[0], "(160000)");
}

#[test]
fn a_transaction_that_only_reads_may_copy_into_a_temporary_table() {
    on_both(|connect| {
        let mut client = connect();
        client.query("CREATE TABLE lasting (a int); CREATE TEMPORARY TABLE t (a int)").lines();
        client.query("BEGIN READ ONLY").lines();
        assert_eq!(copy(&mut client, "COPY t FROM STDIN", b"1\n", 100), "COPY 1 ((1))");
        assert_eq!(client.query("COPY lasting FROM STDIN").lines(), ["ERROR 25006"]);
    });
}
