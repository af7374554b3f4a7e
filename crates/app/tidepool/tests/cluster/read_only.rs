//! No statement writes or locks a lasting row in a read-only transaction, or on a standby.

use tidepool_testbed::{PASSWORD, RawClient, rows, sqlstate};

use crate::archives::followed;
use crate::start;
use crate::takeovers::standing_by;

const SCHEMA: &str = "CREATE TABLE entries (id int PRIMARY KEY, cents int);
    INSERT INTO entries SELECT generate_series(1, 10), 100;
    CREATE SEQUENCE numbers;
    CREATE FUNCTION purge() RETURNS SETOF int LANGUAGE sql
        AS 'WITH gone AS (DELETE FROM entries RETURNING id) TABLE gone';
    CREATE FUNCTION ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
    CREATE VIEW front AS TABLE entries;
    CREATE TRIGGER ignore INSTEAD OF INSERT ON front FOR EACH ROW EXECUTE FUNCTION ignore()";

const QUERIES: [&str; 6] = [
    "WITH gone AS (DELETE FROM entries RETURNING id) TABLE gone",
    "UPDATE entries SET cents = cents + 1 WHERE id = 1 RETURNING id",
    "SELECT id FROM entries FOR UPDATE",
    "INSERT INTO front VALUES (11, 1) RETURNING id",
    "SELECT purge()",
    "SELECT nextval('numbers')",
];

/// Each runs a query in place of its `%`.
const STARTERS: [&str; 8] = [
    "%",
    "COPY (%) TO STDOUT",
    "EXPLAIN ANALYZE %",
    "DEALLOCATE ALL; PREPARE it AS %; EXECUTE it",
    "DO $$ DECLARE n int; BEGIN % INTO n; END $$",
    "DO $$ DECLARE n int; BEGIN FOR n IN % LOOP END LOOP; END $$",
    "DO $$ DECLARE n int; BEGIN EXECUTE $q$ % $q$ INTO n; END $$",
    "DO $$ DECLARE c refcursor; BEGIN OPEN c FOR %; MOVE c; END $$",
];

const EXPRESSIONS: [&str; 2] = [
    "DO $$ DECLARE n int := (SELECT cents FROM entries WHERE id = 1 FOR UPDATE); BEGIN END $$",
    "DO $$ BEGIN IF EXISTS (SELECT FROM entries FOR SHARE) THEN END IF; END $$",
];

#[test]
fn a_write_is_refused_whatever_starts_it() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    rows(&mut first.connect(0), SCHEMA);
    let archive = first.scratch().join("archive");
    let _tools = (followed(&first, &archive), standing_by(&second, &archive));
    for (cluster, begin) in [(&first, "BEGIN READ ONLY"), (&second, "BEGIN")] {
        let client = &mut RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
        let crossed = STARTERS.iter().flat_map(|it| QUERIES.map(|query| it.replace('%', query)));
        for sql in crossed.chain(EXPRESSIONS.map(String::from)) {
            client.query(begin).lines();
            let answer = client.query(&sql).lines().concat();
            assert!(answer.contains("25006"), "{begin}; {sql}: {answer}");
            client.query("COMMIT").lines();
        }
        assert_eq!(rows(&mut cluster.connect(0), "SELECT sum(cents) FROM entries"), ["1000"]);
    }
}

#[test]
fn a_standby_refuses_what_could_not_work_beside_the_first_sites_commits() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    rows(&mut first.connect(0), SCHEMA);
    let archive = first.scratch().join("archive");
    let _tools = (followed(&first, &archive), standing_by(&second, &archive));
    for sql in [
        "LISTEN payments",
        "NOTIFY payments",
        "SELECT pg_notify('payments', '')",
        "SELECT pg_logical_emit_message(false, 'payments', '')",
        "LOCK entries IN SHARE UPDATE EXCLUSIVE MODE",
        "LOCK entries IN SHARE MODE",
        "LOCK entries",
    ] {
        rows(&mut first.connect(0), &format!("BEGIN READ ONLY; {sql}; COMMIT"));
        assert_eq!(sqlstate(&mut second.connect(0), &format!("BEGIN; {sql}")), "25006", "{sql}");
    }
    rows(&mut second.connect(0), "BEGIN; UNLISTEN *; LOCK entries IN ROW EXCLUSIVE MODE; COMMIT");
}

#[test]
fn an_expression_of_a_stable_function_locks_no_rows() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    rows(client, SCHEMA);
    let body = "BEGIN RETURN (SELECT cents FROM entries WHERE id = 1 FOR UPDATE); END";
    rows(
        client,
        &format!("CREATE FUNCTION peek() RETURNS int STABLE LANGUAGE plpgsql AS '{body}'"),
    );
    assert_eq!(sqlstate(client, "SELECT peek()"), "0A000");
}
