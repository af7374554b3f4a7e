//! What Bind fixes, what a parameter's type is, and what a pipeline has committed. PostgreSQL must
//! give the same answers.

use tidepool_testbed::RawClient;

use crate::server::{TestServer, on_both};

const ROWS: [&str; 3] = ["(1, 100)", "(2, 200)", "SELECT 2"];

fn run(client: &mut RawClient, sql: &str) {
    let answer = client.query(sql).lines();
    assert!(!answer.iter().any(|line| line.starts_with("ERROR")), "{sql}: {answer:?}");
}

fn open(client: &mut RawClient, begin: &str, sql: &str, arguments: &[&str]) {
    run(client, begin);
    assert!(client.parse("", sql).bind("c", "", arguments).sync().lines().is_empty());
}

#[test]
fn a_portal_that_locks_finds_no_row_from_after_its_first() {
    on_both(|connect| {
        let (mut client, mut other) = (connect(), connect());
        run(&mut client, "CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1)");
        for sql in [
            "WITH a AS (SELECT id FROM holds WHERE id = 1 FOR UPDATE),
                b AS (SELECT id FROM holds WHERE id = 2 FOR UPDATE) TABLE a UNION ALL TABLE b",
            "SELECT 1 UNION ALL SELECT * FROM (SELECT id FROM holds WHERE id = 2 FOR SHARE) h",
            "SELECT id FROM generate_series(1, 2) n, LATERAL (SELECT id FROM holds WHERE id = n FOR UPDATE) h",
            "SELECT id FROM holds WHERE id IN (1, 2) LIMIT 2 FOR UPDATE",
        ] {
            run(&mut client, "BEGIN");
            client.parse("", sql).bind("c", "", &[]);
            assert_eq!(client.execute("c", 1).sync().lines(), ["(1)", "(suspended)"], "{sql}");
            run(&mut other, "INSERT INTO holds VALUES (2)");
            assert_eq!(client.execute("c", 0).sync().lines(), ["SELECT 0"], "{sql}");
            run(&mut client, "ROLLBACK; DELETE FROM holds WHERE id = 2");
        }
    });
}

#[test]
fn a_portal_shows_the_rows_of_its_bind() {
    on_both(|connect| {
        let (mut client, mut other) = (connect(), connect());
        run(&mut client, "CREATE TABLE t (id int PRIMARY KEY, n int)");
        let refill = "DELETE FROM t; INSERT INTO t VALUES (1, 100), (2, 200)";
        let shadow = "CREATE SCHEMA s; CREATE TABLE s.t (id int, n int); SET search_path = s";
        for (begin, own, others) in [
            ("BEGIN", "DELETE FROM t WHERE id = 1; UPDATE t SET n = 0", "SELECT"),
            ("BEGIN", shadow, "SELECT"),
            ("BEGIN", "SELECT", "UPDATE t SET n = 0"),
            ("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT", "UPDATE t SET n = 0"),
        ] {
            run(&mut client, refill);
            open(&mut client, begin, "SELECT * FROM t ORDER BY id", &[]);
            run(&mut other, others);
            run(&mut client, own);
            assert_eq!(client.execute("c", 0).sync().lines(), ROWS, "{begin}; {own}; {others}");
            run(&mut client, "ROLLBACK");
        }
        // Nor need a Sync come between.
        run(&mut client, refill);
        client
            .parse("", "SELECT * FROM t ORDER BY id")
            .bind("c", "", &[])
            .extended("DELETE FROM t");
        assert_eq!(client.execute("c", 0).sync().lines()[1..], ROWS);
    });
}

#[test]
fn a_portal_holds_its_table_locks_from_its_bind() {
    on_both(|connect| {
        let (mut client, mut other) = (connect(), connect());
        run(&mut client, "CREATE TABLE t (id int)");
        run(&mut other, "SET lock_timeout = '100ms'");
        for sql in ["TABLE t", "DELETE FROM t"] {
            open(&mut client, "BEGIN", sql, &[]);
            assert_eq!(other.query("TRUNCATE t").lines(), ["ERROR 55P03"]);
            run(&mut client, "ROLLBACK");
        }
    });
}

#[test]
fn a_portal_whose_meaning_has_changed_is_refused() {
    let server = TestServer::start();
    let (mut client, mut other) = (server.connect(), server.connect());
    run(
        &mut client,
        "CREATE TABLE m (id int, fee int, amount int); CREATE TABLE paid (amount int)",
    );
    open(&mut client, "BEGIN", "INSERT INTO paid SELECT ($1::m).amount", &["(1,5,100)"]);
    run(&mut other, "ALTER TABLE m DROP fee, ADD note int");
    assert_eq!(client.execute("c", 0).sync().lines(), ["ERROR 0A000"]);
    open(&mut client, "ROLLBACK; BEGIN", "DELETE FROM paid", &[]);
    run(&mut client, "CREATE TEMPORARY TABLE paid (amount int)");
    assert_eq!(client.execute("c", 0).sync().lines(), ["ERROR 0A000"]);
}

#[test]
fn a_parameter_is_not_cut_to_the_type_of_its_first_use() {
    on_both(|connect| {
        let mut client = connect();
        run(&mut client, "CREATE TABLE t (id int PRIMARY KEY, day date, moment timestamp)");
        run(&mut client, "INSERT INTO t VALUES (1, '2020-01-01', '2020-01-31 09:30')");
        for (sql, first_line) in [
            ("UPDATE t SET day = $1, moment = $1", "ERROR 42P08"),
            ("UPDATE t SET day = $1 RETURNING moment = $1", "(t)"),
            ("SELECT FROM t WHERE $1 IN (day, moment)", "ERROR 42P08"),
            (
                "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET day = $1, moment = $1",
                "ERROR 42P08",
            ),
            (
                "MERGE INTO t USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET day = $1, moment = $1",
                "ERROR 42P08",
            ),
        ] {
            client.parse("", sql).bind("", "", &["2020-01-31 09:30"]).execute("", 0);
            assert_eq!(client.sync().lines()[0], first_line, "{sql}");
        }
    });
}

#[test]
fn a_parameter_of_a_domain_is_refused() {
    let server = TestServer::start();
    let mut client = server.connect();
    run(&mut client, "CREATE DOMAIN positive AS int CHECK (VALUE > 0)");
    let row = client.query("SELECT 'positive'::regtype::oid").lines().remove(0);
    let oid: u32 = row.trim_matches(['(', ')']).parse().unwrap();
    client.message(b'P', &[b"\0SELECT $1\0\0\x01", &oid.to_be_bytes()[..]].concat());
    assert_eq!(client.bind("", "", &["-5"]).execute("", 0).sync().lines(), ["ERROR 0A000"]);
}

#[test]
fn a_later_error_does_not_undo_what_runs_alone() {
    on_both(|connect| {
        let (mut client, fails) = (connect(), "SELECT 1 / n FROM generate_series(0, 0) n");
        run(&mut client, "CREATE TABLE t (id int)");
        run(&mut client, "SET app.customer = 'alice'; SET ROLE pg_monitor");
        for (sql, check) in [
            ("DISCARD ALL", "current_user = session_user AND current_setting('app.customer') = ''"),
            ("CREATE DATABASE made", "EXISTS (SELECT FROM pg_database WHERE datname = 'made')"),
            ("DROP DATABASE made", "NOT EXISTS (SELECT FROM pg_database WHERE datname = 'made')"),
            ("CREATE INDEX CONCURRENTLY new ON t (id)", "to_regclass('new') IS NOT NULL"),
        ] {
            assert_eq!(client.extended(sql).extended(fails).sync().lines()[1], "ERROR 22012");
            assert_eq!(client.query(&format!("SELECT {check}")).lines()[0], "(t)", "{sql}");
        }
    });
}

#[test]
fn running_a_reset_twice_is_an_ordinary_error() {
    on_both(|connect| {
        let mut client = connect();
        for sql in ["RESET ALL", "DISCARD PLANS", "DEALLOCATE ALL", "UNLISTEN *"] {
            let answer = client.extended(sql).execute("", 0).sync().lines();
            assert!(answer[1].starts_with("ERROR 55000"), "{sql}: {answer:?}");
            assert_eq!(client.query("SELECT 1").lines(), ["(1)", "SELECT 1"]);
        }
    });
}

#[test]
fn an_empty_portal_may_run_again() {
    on_both(|connect| {
        let mut client = connect();
        let once = client.extended("").sync().lines();
        let twice = client.extended("").execute("", 0).sync().lines();
        assert_eq!(twice, [&once[..], &once[..]].concat());
    });
}

#[test]
fn a_fetch_finds_nothing_in_a_portal_that_ran_to_its_end() {
    on_both(|connect| {
        let mut client = connect();
        run(&mut client, "CREATE TABLE t (id int)");
        for sql in ["SELECT 1", "INSERT INTO t VALUES (1) RETURNING id"] {
            open(&mut client, "BEGIN", sql, &[]);
            assert_eq!(client.execute("c", 0).sync().lines()[0], "(1)");
            assert_eq!(client.query("FETCH c; MOVE ALL c").lines(), ["FETCH 0", "MOVE 0"]);
            assert_eq!(client.extended("FETCH 5 c").sync().lines(), ["FETCH 0"]);
            run(&mut client, "ROLLBACK");
        }
        open(&mut client, "BEGIN", "SELECT 1", &[]);
        assert_eq!(client.execute("c", 0).sync().lines()[0], "(1)");
        assert!(client.query("FETCH PRIOR c").lines()[0].starts_with("ERROR 55000"));
    });
}

#[test]
fn any_portal_with_rows_may_be_asked_for_more() {
    let server = TestServer::start();
    let mut client = server.connect();
    client.query("BEGIN; PREPARE one AS SELECT 1; DECLARE c CURSOR FOR VALUES (1), (2)").lines();
    for sql in ["SHOW work_mem", "EXECUTE one", "FETCH c"] {
        let answers = client.extended(sql).execute("", 0).sync().exchange();
        let kinds = Vec::from_iter(answers.iter().map(|it| it.0).filter(|it| b"DCE".contains(it)));
        assert_eq!(kinds, b"DCC", "{sql}");
    }
}
