//! pgaudit's settings and `log_statement`, as the node's log shows them.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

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
             ALTER DATABASE tidepool SET tidepool.audit_constants = on;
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
fn definitions_that_look_at_a_watched_column_are_recorded() {
    let mut site = Audited::with(
        "GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk; CREATE DOMAIN secret AS int;
         CREATE TABLE own (id int, pin secret, uses int); INSERT INTO own VALUES (1, 1234, 0);
         CREATE TABLE guesses (n int PRIMARY KEY); INSERT INTO guesses VALUES (1234);
         CREATE TABLE ranges (id int, pin secret, uses bigint) PARTITION BY RANGE (pin); GRANT SELECT (pin) ON own TO auditor;
         RESET ROLE; ALTER DATABASE tidepool SET pgaudit.role = auditor",
    );
    let mut is_recorded = |sql: &str| {
        let records = site.records_of(sql);
        records
            .iter()
            .any(|it| it.starts_with("OBJECT") && it.contains(",READ,SELECT,TABLE,public.own,"))
    };
    for unwatched in [
        "ALTER TABLE own ADD CHECK (uses >= 0)",
        "CREATE INDEX ON own ((uses + 1))",
        "ALTER TABLE own ALTER uses TYPE bigint",
        "ALTER TABLE own ADD CONSTRAINT later CHECK (pin > 0) NOT VALID",
    ] {
        assert!(!is_recorded(unwatched), "{unwatched}");
    }
    for watched in [
        "ALTER TABLE own ADD CHECK (pin <> 1)",
        "ALTER TABLE own VALIDATE CONSTRAINT later",
        "ALTER TABLE own ALTER pin SET NOT NULL",
        "ALTER TABLE own ADD twin int GENERATED ALWAYS AS (pin) STORED",
        "ALTER TABLE own ALTER uses TYPE int USING pin",
        "ALTER TABLE own ALTER uses TYPE int USING length(own::text)",
        "ALTER TABLE own ADD PRIMARY KEY (pin)",
        "ALTER TABLE own ADD EXCLUDE (pin WITH =)",
        "ALTER TABLE own ADD FOREIGN KEY (pin) REFERENCES guesses",
        "ALTER TABLE ranges ATTACH PARTITION own FOR VALUES FROM (0) TO (5000)",
        "ALTER DOMAIN secret ADD CHECK (VALUE > 0)",
        "CREATE INDEX ON own ((1 / pin))",
        "CREATE INDEX ON own (id) WHERE pin > 5",
    ] {
        assert!(is_recorded(&format!("BEGIN; {watched}; ROLLBACK")), "{watched}");
    }
    for watched in [
        "CREATE UNIQUE INDEX CONCURRENTLY ON own (pin)",
        "REINDEX TABLE own",
        "ALTER TABLE guesses ADD FOREIGN KEY (n) REFERENCES own (pin)",
    ] {
        assert!(is_recorded(watched), "{watched}");
    }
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

const WATCH_PINS: &str =
    "GRANT SELECT (pin) ON cards TO auditor; ALTER DATABASE tidepool SET pgaudit.role = auditor";

impl Audited {
    fn log_in(&self) -> Client {
        self.cluster.config(0).user("clerk").password("secret").connect(NoTls).unwrap()
    }

    fn tables_recorded_for(&mut self, sql: &str) -> Vec<String> {
        let records = self.records_of(sql);
        records.iter().map(|it| it.split(',').nth(6).unwrap().replace("public.", "")).collect()
    }

    fn restart_with_log(&mut self, log: Stdio) -> OwnNode {
        self.cluster.kill("node0");
        let argv = self.cluster.process("node0").argv;
        let node =
            OwnNode(self.cluster.command(&argv[0]).args(&argv[1..]).stderr(log).spawn().unwrap());
        self.cluster.wait_until_ready("node0");
        self.clerk = self.log_in();
        node
    }
}

struct OwnNode(std::process::Child);

impl Drop for OwnNode {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_full_log_fails_only_the_statements_that_must_be_recorded() {
    let mut site =
        Audited::with(&format!("{WATCH_PINS}; GRANT INSERT, DELETE ON cards TO auditor"));
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let _node = site.restart_with_log(full.into());
    let clerk = &mut site.clerk;
    assert_eq!(sqlstate(clerk, "INSERT INTO cards VALUES (1)"), "58030");
    for sql in ["TABLE pins", "SELECT peek()", "TRUNCATE cards"] {
        assert_eq!(
            sqlstate(clerk, &format!("SET statement_timeout = 200; {sql}")),
            "57014",
            "{sql}"
        );
    }
    assert_eq!(rows(clerk, "SELECT count(*) FROM cards"), ["0"]);
    // The clerk fills its own room, and not the superuser's.
    assert_eq!(sqlstate(clerk, &format!("DROP TABLE {}", "x".repeat(5 << 20))), "42P01");
    assert_eq!(sqlstate(clerk, "SET statement_timeout = 200; CREATE TEMP TABLE t ()"), "57014");
    rows(&mut site.cluster.connect(0), "ALTER ROLE clerk NOLOGIN");
}

#[test]
fn a_commit_whose_record_finds_no_room_is_rolled_back() {
    let mut site = Audited::with(WATCH_PINS);
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let _node = site.restart_with_log(full.into());
    let admin = &mut site.cluster.connect(0);
    rows(admin, "ALTER ROLE clerk SET pgaudit.log = 'misc'");
    let audited = &mut site.log_in();
    assert_eq!(sqlstate(&mut site.clerk, &format!("DROP TABLE {}", "x".repeat(5 << 20))), "42P01");
    assert!(audited.batch_execute("INSERT INTO notes VALUES (1); COMMIT").is_err());
    assert!(audited.batch_execute("SELECT").is_err(), "the connection has ended");
    assert_eq!(rows(admin, "SELECT count(*) FROM notes"), ["0"]);
}

#[test]
fn a_read_waits_for_a_stalled_log_and_no_long_line_displaces_its_record() {
    let mut site = Audited::with(WATCH_PINS);
    let mut node = site.restart_with_log(Stdio::piped());
    let admin = &mut site.cluster.connect(0);
    for bytes in [1 << 20, 17 << 20] {
        assert_eq!(sqlstate(admin, &format!("DROP TABLE {}", "x".repeat(bytes))), "42P01");
    }
    let mut clerk = site.log_in();
    let read = std::thread::spawn(move || rows(&mut clerk, "SELECT max(pin) FROM cards"));
    std::thread::sleep(std::time::Duration::from_millis(500));
    assert!(!read.is_finished());
    let mut lines = BufReader::new(node.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|it| it.unwrap().contains("public.cards,SELECT max(pin)")));
    read.join().unwrap();
}

#[test]
fn a_prepared_command_is_judged_by_the_grants_at_its_execution() {
    let mut site = Audited::with(WATCH_PINS);
    let admin = &mut site.cluster.connect(0);
    let [truncate, copy] =
        ["TRUNCATE notes", "COPY notes FROM STDIN"].map(|it| site.clerk.prepare(it).unwrap());
    rows(admin, "GRANT DELETE ON notes TO auditor");
    site.clerk.execute(&truncate, &[]).unwrap();
    rows(admin, "GRANT INSERT ON notes TO auditor");
    site.clerk.copy_in(&copy).unwrap().finish().unwrap();
    assert_eq!(site.new_records().iter().filter(|it| it.contains("public.notes")).count(), 2);
}

#[test]
fn relatives_statistics_and_a_new_name_are_no_way_round_the_trail() {
    let mut site = Audited::with(&format!(
        "INSERT INTO cards VALUES (1, '4711'), (2, '4711'); ANALYZE cards; {WATCH_PINS};
         CREATE TABLE whole (id int, pin text, name text) PARTITION BY LIST (id);
         CREATE TABLE part PARTITION OF whole DEFAULT;
         CREATE TABLE elder (pin text, name text); CREATE TABLE heir () INHERITS (elder);
         GRANT ALL ON whole, part, elder, heir TO clerk;
         GRANT SELECT (pin), DELETE ON part, heir TO auditor; GRANT SELECT (name) ON whole, elder TO auditor"
    ));
    for (sql, tables) in [
        ("SELECT id FROM whole", &[][..]),
        ("SELECT pin FROM whole", &["part"]),
        ("SELECT name FROM part", &["whole"]),
        ("SELECT pin FROM elder", &["heir"]),
        ("SELECT name FROM heir", &["elder"]),
        ("TRUNCATE whole, elder", &["part", "heir"]),
        ("SELECT most_common_vals FROM pg_stats", &["cards"]),
    ] {
        assert_eq!(site.tables_recorded_for(sql), tables, "{sql}");
    }
    rows(&mut site.cluster.connect(0), "ALTER ROLE auditor RENAME TO watcher; CREATE ROLE auditor");
    assert_eq!(site.tables_recorded_for("RESET ALL; TABLE cards"), ["cards"]);
    site.clerk = site.log_in();
    assert_eq!(site.tables_recorded_for("TABLE cards"), ["cards"]);
}

#[test]
fn what_a_function_reads_in_a_parallel_query_is_recorded_for_its_client() {
    let mut site = Audited::with(&format!(
        "INSERT INTO notes SELECT generate_series(1, 9); ALTER FUNCTION peek STABLE PARALLEL SAFE; {WATCH_PINS}"
    ));
    let records = site.records_of("SET debug_parallel_query = on; SELECT id || peek() FROM notes");
    let log = site.log();
    assert_eq!(records.len(), 9);
    assert!(
        log.lines().filter(|it| it.contains("AUDIT")).all(|it| it.contains("client=")),
        "{log}"
    );
}

#[test]
fn a_password_is_hidden_however_its_routine_is_spelled() {
    let long = "x".repeat(70);
    let mut site = Audited::with(&format!(
        "CREATE PROCEDURE {long}(password text) LANGUAGE sql AS 'SELECT';
         CREATE PROCEDURE renew(password text) LANGUAGE sql AS 'SELECT'; ALTER ROLE clerk SET pgaudit.log = 'all'"
    ));
    for sql in [
        &format!("CALL {long}('sesame')"),
        &format!("DO $$ BEGIN CALL {long}('sesame'); END $$"),
        r"DO E'BEGIN CALL\nrenew(''sesame''); END'",
        r#"DO $$ BEGIN CALL U&"r!0065new" UESCAPE '!'('sesame'); END $$"#,
    ] {
        assert!(!site.records_of(sql).is_empty() && !site.log().contains("sesame"), "{sql}");
    }
    rows(&mut site.clerk, "PREPARE pass AS SELECT $1 AS password");
    sqlstate(&mut site.clerk, "EXPLAIN CREATE TEMP TABLE t AS EXECUTE pass('sesame')");
    sqlstate(&mut site.clerk, "CREATE TEMP TABLE t AS EXECUTE pass('sesame')");
    assert!(!site.log().contains("sesame"));
}

#[test]
fn a_superuser_may_exempt_a_role() {
    let mut site = Audited::with(&format!(
        "{WATCH_PINS}; ALTER ROLE clerk SET pgaudit.role = ''; ALTER ROLE clerk SET pgaudit.log = 'read';
         ALTER ROLE clerk IN DATABASE tidepool SET pgaudit.log = 'none'"
    ));
    let log = std::fs::File::options().append(true).open(site.cluster.process("node0").log);
    let _node = site.restart_with_log(log.unwrap().into());
    assert!(site.records_of("TABLE cards").is_empty());
}
