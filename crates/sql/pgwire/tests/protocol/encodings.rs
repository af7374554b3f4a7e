//! Text in other encodings than UTF-8, and files as spreadsheets save them.

use tidepool_testbed::{Postgres, RawClient};
use tidepool_types::Encoding;

use crate::server::{TestServer, on_both};

/// The answer's lines, after a COPY FROM that is sent a byte at a time.
fn load(client: &mut RawClient, sql: &str, file: &[u8]) -> Vec<String> {
    client.query(sql);
    file.chunks(1).for_each(|byte| _ = client.message(b'd', byte));
    client.message(b'c', &[]).lines()
}

/// The bodies of the messages of one kind.
fn bodies(client: &mut RawClient, kind: u8) -> Vec<u8> {
    client.exchange().into_iter().filter(|it| it.0 == kind).flat_map(|it| it.1).collect()
}

fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

#[test]
fn every_byte_means_what_it_does_in_postgres() {
    let (server, postgres) = (TestServer::start(), Postgres::start());
    let mut ours = server.connect();
    let mut theirs = RawClient::log_in(postgres.port(), "postgres", "").unwrap();
    let mut compare = |sql: &str| {
        let (ours, theirs) = (ours.query(sql).lines(), theirs.query(sql).lines());
        ours.iter().zip(&theirs).for_each(|(ours, theirs)| assert_eq!(ours, theirs, "{sql}"));
        assert_eq!(ours.len(), theirs.len(), "{sql}");
        assert!(!ours[0].starts_with("ERROR"), "{sql}");
    };
    compare(
        "CREATE FUNCTION turned(bytes bytea, source name, target name) RETURNS text LANGUAGE plpgsql AS $$
        BEGIN RETURN convert(bytes, source, target);
        EXCEPTION WHEN others THEN RETURN SQLSTATE || SQLERRM; END $$",
    );
    compare(
        "SELECT pg_encoding_to_char(n), pg_char_to_encoding(lower(pg_encoding_to_char(n))) FROM generate_series(-1, 42) n",
    );
    let names = (0..).map_while(Encoding::name_of).filter(|it| Encoding::named(it).is_ok());
    let names: Vec<_> = names.collect();
    assert_eq!(names.len(), 29);
    for name in names {
        for (source, target) in
            [(name, "UTF8"), (name, name), (name, "SQL_ASCII"), ("SQL_ASCII", name)]
        {
            compare(&format!(
                "SELECT n, turned(set_byte('\\x00', 0, n), '{source}', '{target}') FROM generate_series(0, 255) n"
            ));
        }
        compare(&format!(
            "SELECT n, turned(convert_to(chr(n), 'UTF8'), 'UTF8', '{name}') FROM generate_series(1, 9700) n"
        ));
    }
    compare("SELECT convert_from('\\x53fc6480', 'Windows-1252'), convert_to('Süd', 'iso-8859-1')");
    compare("SELECT turned('a', 'cp1252', 'UTF8'), turned('a', 'UTF8', 'utf16')");
}

#[test]
fn copy_reads_and_writes_the_encoding_that_it_is_told() {
    on_both(|connect| {
        let mut client = connect();
        client.query("CREATE TABLE payees (\"né\" text)").lines();
        let copy = "COPY payees FROM STDIN (FORMAT csv, HEADER match, ENCODING 'WIN1252')";
        let file = b"n\xe9\r\nCaf\xe9 \x80\r\n";
        assert_eq!(load(&mut client, copy, file), ["COPY 1"]);
        assert_eq!(load(&mut client, copy, b"n\xe9\r\n\x81\r\n"), ["ERROR 22P05"]);
        assert_eq!(
            load(&mut client, "COPY payees FROM STDIN (HEADER)", b"n\xe9\n"),
            ["ERROR 22021"]
        );
        // An escape is a byte of UTF-8, whatever the file's encoding.
        let escaped = "COPY payees FROM STDIN (ENCODING 'latin1', NULL 'ø')";
        assert_eq!(load(&mut client, escaped, b"\\303\\274\xfc\n\xf8\n"), ["COPY 2"]);
        assert_eq!(
            client.query("SELECT * FROM payees ORDER BY 1").lines(),
            ["(Café €)", "(üü)", "(NULL)", "SELECT 3"]
        );
        let export =
            |name| format!("COPY (TABLE payees ORDER BY 1) TO STDOUT (HEADER, ENCODING '{name}')");
        assert_eq!(
            bodies(client.query(&export("WIN1252")), b'd'),
            b"n\xe9\nCaf\xe9 \x80\n\xfc\xfc\n\\N\n"
        );
        assert_eq!(client.query(&export("LATIN1")).lines().pop().unwrap(), "ERROR 22P05");
        assert_eq!(client.query(&export("Klingon")).lines(), ["ERROR 22023"]);
    });
}

#[test]
fn a_client_speaks_its_own_encoding() {
    on_both(|connect| {
        let mut client = connect();
        client.query("CREATE TYPE mood AS ENUM ('é'); CREATE TABLE t (a text, b jsonb, c text[], d mood, e bytea)").lines();
        client.query("INSERT INTO t VALUES ('é', '\"é\"', '{é}', 'é', '\\xc3a9')").lines();
        let report = bodies(client.query("SET client_encoding = 'iso-8859-1'"), b'S');
        assert_eq!(report, b"client_encoding\0LATIN1\0");
        let query = b"SELECT '\xe9' AS \"\xfc\", ascii('\xe9')\0";
        assert!(bodies(client.message(b'Q', query), b'T').starts_with(b"\0\x02\xfc\0"));
        assert_eq!(bodies(client.message(b'Q', query), b'D'), b"\0\x02\0\0\0\x01\xe9\0\0\0\x03233");
        assert!(contains(&bodies(client.message(b'Q', b"TABLE \xe9\0"), b'E'), b"\"\xe9\""));
        assert_eq!(client.query("SELECT chr(8364)").lines(), ["ERROR 22P05"]);
        let notification = bodies(client.message(b'Q', b"LISTEN c; NOTIFY c, '\xe9'\0"), b'A');
        assert!(notification.ends_with(b"c\0\xe9\0"));

        client.message(b'P', b"\xe4\0SELECT ascii($1), ascii('\xfc')\0\0\0");
        for format in [0, 1] {
            let bind =
                [&b"\xf6\0\xe4\0\0\x01\0"[..], &[format], b"\0\x01\0\0\0\x01\xe9\0\0"].concat();
            client.message(b'B', &bind).message(b'D', b"P\xf6\0").message(b'E', b"\xf6\0\0\0\0\0");
            assert_eq!(client.sync().lines(), ["(233, 252)", "SELECT 1"]);
        }

        let binary = bodies(client.query("COPY t TO STDOUT (FORMAT binary)"), b'd');
        assert_eq!(binary.iter().filter(|&&byte| byte == 0xe9).count(), 4);
        assert_eq!(load(&mut client, "COPY t FROM STDIN (FORMAT binary)", &binary), ["COPY 1"]);
        assert_eq!(
            load(&mut client, "COPY t FROM STDIN", b"\xe9\t\"\xe9\"\t{\xe9}\t\xe9\t\\\\xc3a9\n"),
            ["COPY 1"]
        );
        client.query("BEGIN; RESET client_encoding; ROLLBACK").lines();
        assert_eq!(bodies(client.query("SELECT chr(233)"), b'D'), b"\0\x01\0\0\0\x01\xe9");
        client.query("RESET client_encoding").lines();
        assert_eq!(
            client.query("SELECT DISTINCT * FROM t").lines(),
            ["(é, \"é\", {é}, é, \\xc3a9)", "SELECT 1"]
        );
        assert_eq!(client.query("SET client_encoding = 'Klingon'").lines(), ["ERROR 22023"]);
    });
}

#[test]
fn what_cannot_be_converted_is_refused_or_spelled_out() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("SET client_encoding = LATIN1").lines();
    let notice = client.query("DO $$ BEGIN RAISE NOTICE '%', chr(8364); END $$").lines();
    assert_eq!(notice, ["NOTICE: \\u{20ac}", "DO"]);
    let export = "COPY (SELECT chr(233)::tsvector) TO STDOUT (FORMAT binary)";
    assert_eq!(client.query(export).lines(), ["ERROR 0A000"]);
    assert_eq!(client.query("SELECT convert('a', 'LATIN2', 'WIN1250')").lines(), ["ERROR 0A000"]);
}

#[test]
fn a_file_without_a_header_does_not_match() {
    on_both(|connect| {
        let mut client = connect();
        client.query("CREATE TABLE staging (id int); INSERT INTO staging VALUES (1)").lines();
        for format in ["csv", "text"] {
            for file in ["", "\n", "\\.\n"] {
                let job = format!(
                    "TRUNCATE staging; COPY staging FROM STDIN (FORMAT {format}, HEADER match)"
                );
                assert_eq!(
                    load(&mut client, &job, file.as_bytes()),
                    ["TRUNCATE TABLE", "ERROR 22P04"]
                );
            }
        }
        assert_eq!(client.query("TABLE staging").lines(), ["(1)", "SELECT 1"]);
        assert_eq!(load(&mut client, "COPY staging FROM STDIN (HEADER)", b""), ["COPY 0"]);
        assert_eq!(load(&mut client, "COPY staging FROM STDIN (HEADER match)", b"id"), ["COPY 0"]);
    });
}

#[test]
fn an_error_names_the_likely_fault_of_a_file() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE staging (id int, payee text)").lines();
    for (file, hint) in [
        (&b""[..], "file is empty"),
        (b"id;payee\n1;a\n", "DELIMITER"),
        (b"id,payee\n1,a\n\n", "blank lines"),
        (b"id,payee\n1,\xe9\n", "ENCODING"),
        (b"\xff\xfei\0d\0\n\0", "UTF-16"),
    ] {
        client.query("COPY staging FROM STDIN (FORMAT csv, HEADER match)").message(b'd', file);
        assert!(contains(&bodies(client.message(b'c', &[]), b'E'), hint.as_bytes()), "{hint}");
    }
}

#[test]
fn a_header_may_follow_a_byte_order_mark() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("CREATE TABLE staging (id int)").lines();
    let copy = "COPY staging FROM STDIN (FORMAT csv, HEADER match)";
    assert_eq!(load(&mut client, copy, "\u{feff}\"id\"\r\n1\r\n".as_bytes()), ["COPY 1"]);
    client.query("COPY staging FROM STDIN").message(b'd', "\u{feff}1\n".as_bytes());
    assert!(contains(&bodies(client.message(b'c', &[]), b'E'), b"byte order mark"));
}
