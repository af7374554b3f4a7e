//! pgaudit's settings and `log_statement`, as the node's log shows them.

use std::io::Write;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Client, Cluster, rows, sqlstate};

use crate::start;

struct Audited {
    cluster: Cluster,
    clerk: Client,
    lines_read: usize,
}

impl Audited {
    fn with(setup: &str) -> Audited {
        let cluster = start("--nodes 1");
        let admin = &mut cluster.connect(0);
        rows(
            admin,
            "CREATE EXTENSION pgaudit; CREATE USER clerk PASSWORD 'secret'; CREATE ROLE auditor;
             CREATE TABLE cards (id int PRIMARY KEY, pin text, uses int); CREATE TABLE notes (id int);
             CREATE VIEW pins AS SELECT pin FROM cards; GRANT ALL ON cards, notes, pins TO PUBLIC;
             CREATE FUNCTION peek() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(pin) FROM cards); END';
             CREATE FUNCTION listed() RETURNS SETOF text LANGUAGE sql STABLE AS 'SELECT pin FROM cards'",
        );
        rows(admin, setup);
        let clerk = cluster.config(0).user("clerk").password("secret").connect(NoTls).unwrap();
        Audited { cluster, clerk, lines_read: 0 }
    }

    fn log(&self) -> String {
        std::fs::read_to_string(self.cluster.process("node0").log).unwrap()
    }

    fn new_records(&mut self) -> Vec<String> {
        let log = self.log();
        let new = log.lines().skip(std::mem::replace(&mut self.lines_read, log.lines().count()));
        let records = new.filter_map(|line| line.split_once(" record=\"")?.1.strip_suffix('"'));
        records.map(|it| it.trim_start_matches("AUDIT: ").replace(",<not logged>", "")).collect()
    }

    fn records_of(&mut self, sql: &str) -> Vec<String> {
        rows(&mut self.clerk, sql);
        self.new_records()
    }
}

#[test]
fn a_roles_statements_are_recorded_once_and_as_written() {
    let mut site = Audited::with(
        "ALTER ROLE clerk SET pgaudit.log = 'all, -misc'; ALTER ROLE clerk SET pgaudit.log_parameter = on",
    );
    let insert = "INSERT INTO cards VALUES (1) ON CONFLICT DO NOTHING";
    // The second takes its key for free, and runs again.
    for number in 1..=2 {
        let record = format!("SESSION,{number},1,WRITE,INSERT,,,{insert},<none>");
        assert_eq!(site.records_of(insert), [record]);
    }
    assert!(site.records_of("BEGIN; SHOW work_mem; COMMIT").is_empty());
    site.clerk.query("SELECT pin FROM cards WHERE id = $1", &[&7]).unwrap();
    assert_eq!(
        site.new_records(),
        ["SESSION,3,1,READ,SELECT,,,SELECT pin FROM cards WHERE id = $1,7"]
    );
    let call = site.records_of("SELECT peek()");
    assert_eq!(call[1], "SESSION,4,2,FUNCTION,EXECUTE,FUNCTION,public.peek,SELECT peek(),<none>");
    let last = site.log().lines().rfind(|line| line.contains("AUDIT")).unwrap().to_owned();
    assert!(last.contains("user=\"clerk\"") && last.contains("client=127.0.0.1:"), "{last}");

    for escape in ["SET pgaudit.log = 'none'", "RESET PGAUDIT.log", "SET log_statement = 'none'"] {
        assert_eq!(sqlstate(&mut site.clerk, escape), "42501");
        assert_eq!(sqlstate(&mut site.clerk, &format!("ALTER ROLE clerk {escape}")), "42501");
    }
    site.records_of("DISCARD ALL");
    site.records_of("SET application_name = E'\\nforged'");
    assert_eq!(site.records_of("SELECT 1 /*\nforged record=\"AUDIT: x\"\r\nforged */").len(), 1);
    assert!(!site.log().contains("\nforged"));
    let admin = &mut site.cluster.connect(0);
    assert_eq!(sqlstate(admin, "SET pgaudit.log = 'reads'"), "22023");
    assert_eq!(sqlstate(admin, "SET pgaudit.logs = 'read'"), "42704");
    rows(admin, "SET pgaudit.log = 'all'; SET log_statement = 'all'");
    rows(admin, "ALTER ROLE clerk PASSWORD 'sesame'");
    rows(admin, "DO $$ BEGIN ALTER ROLE clerk PASSWORD 'sesame'; END $$");
    assert!(site.log().contains("ROLE,ALTER ROLE") && !site.log().contains("sesame"));
}

#[test]
fn no_way_to_a_watched_column_goes_unrecorded() {
    let mut site = Audited::with(
        "GRANT SELECT (pin), UPDATE (uses), INSERT, DELETE ON cards TO auditor;
         ALTER DATABASE tidepool SET pgaudit.role = auditor",
    );
    for unwatched in ["SELECT id FROM cards", "UPDATE cards SET pin = '1'", "DELETE FROM notes"] {
        assert!(site.records_of(unwatched).is_empty(), "{unwatched}");
    }
    for watched in [
        "INSERT INTO cards VALUES (1, '1234', 0)",
        "UPDATE cards SET uses = uses + 1 WHERE id = 1",
        "UPDATE cards SET id = 1 RETURNING pin",
        "SELECT count(*) FROM cards WHERE pin = '1234'",
        "SELECT to_jsonb(c) FROM cards c",
        "SELECT 1 FROM cards a JOIN cards b USING (pin)",
        "TABLE pins",
        "SELECT peek()",
        "SELECT * FROM listed()",
        "BEGIN; DECLARE c CURSOR FOR TABLE cards; FETCH c; ROLLBACK",
        "PREPARE p AS TABLE cards; EXECUTE p",
        "DO $$ BEGIN EXECUTE 'TABLE ca' || 'rds'; END $$",
        "CREATE TEMP TABLE mine AS TABLE cards",
        "EXPLAIN ANALYZE TABLE cards",
        "WITH gone AS (DELETE FROM cards) SELECT 1",
        "MERGE INTO cards USING notes ON false WHEN NOT MATCHED THEN INSERT VALUES (2)",
        "TRUNCATE cards",
    ] {
        let records = site.records_of(watched);
        let is_right =
            |it: &String| it.starts_with("OBJECT") && it.contains(",TABLE,public.cards,");
        assert!(matches!(&records[..], [only] if is_right(only)), "{watched}: {records:?}");
    }
    let mut load = site.clerk.copy_in("COPY cards FROM STDIN").unwrap();
    load.write_all(b"5\tx\t0\n")
        .and_then(|()| load.finish().map_err(std::io::Error::other))
        .unwrap();
    std::io::read_to_string(site.clerk.copy_out("COPY cards TO STDOUT").unwrap()).unwrap();
    let expected = [
        "OBJECT,18,1,WRITE,COPY,TABLE,public.cards,COPY cards FROM STDIN",
        "OBJECT,19,1,READ,SELECT,TABLE,public.cards,COPY cards TO STDOUT",
    ];
    assert_eq!(site.new_records(), expected);
}

#[test]
fn a_cascade_into_a_watched_table_is_recorded_once() {
    let mut site = Audited::with(
        "CREATE TABLE charges (card int REFERENCES cards ON DELETE CASCADE ON UPDATE SET NULL);
         INSERT INTO cards VALUES (1), (2), (3); INSERT INTO charges VALUES (1), (2), (3);
         GRANT TRUNCATE ON charges TO clerk; GRANT UPDATE (card), DELETE ON charges TO auditor;
         ALTER DATABASE tidepool SET pgaudit.role = auditor",
    );
    for (number, (sql, command)) in (1..).zip([
        ("UPDATE cards SET id = 4 WHERE id = 1", "UPDATE"),
        ("DELETE FROM cards", "DELETE"),
        ("TRUNCATE cards CASCADE", "TRUNCATE TABLE"),
    ]) {
        let record = format!("OBJECT,{number},1,WRITE,{command},TABLE,public.charges,{sql}");
        assert_eq!(site.records_of(sql), [record]);
    }
}

#[test]
fn log_statement_chooses_by_what_a_statement_does() {
    let mut site = Audited::with("ALTER ROLE clerk SET log_statement = 'mod'");
    assert!(site.records_of("TABLE cards; PREPARE p AS DELETE FROM notes").is_empty());
    for sql in ["INSERT INTO notes VALUES (5)", "EXECUTE p", "CREATE TEMP TABLE mine ()"] {
        assert_eq!(site.records_of(sql), [format!("statement: {sql}")]);
    }
}

#[test]
fn the_manual_is_right() {
    let manual = include_str!("../../../../../docs/audit-trail.md");
    let blocks =
        |kind| manual.split("```").filter_map(move |it: &'static str| it.strip_prefix(kind));
    let mut site =
        Audited::with(&format!("DROP ROLE auditor; {}", String::from_iter(blocks("sql\n"))));
    assert_eq!(site.records_of("TABLE notes"), ["SESSION,1,1,READ,SELECT,,,TABLE notes"]);
    assert_eq!(site.records_of("SELECT uses FROM cards").len(), 1);
    site.records_of("SELECT pin FROM cards");
    let (_, shown) = blocks("text\n").find_map(|it| it.split_once(" record=")).unwrap();
    assert!(site.log().contains(shown), "{}", site.log());
}
