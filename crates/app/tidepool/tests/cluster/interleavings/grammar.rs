//! The tables and the queries of a schedule.

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::Sent;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grammar {
    Basic,
    /// Also batches, statements that match nothing, deferred keys, LOCK TABLE, portals and pipelines.
    Wide,
}

/// A query that begins with one of these goes by the extended protocol.
pub const PIPELINE: &str = "pipeline: ";
pub const PORTAL: &str = "portal: ";
pub const NEXT_ROW: &str = "FETCH from the portal";

const SCHEMA: &str = "
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, n int NOT NULL CHECK (n >= 0), kind int DEFAULT 0);
    CREATE INDEX ON parents (kind);
    CREATE TABLE children (
        id int PRIMARY KEY, parent int REFERENCES parents <action>,
        code int REFERENCES parents (code) <action>, n int DEFAULT 0);
    CREATE TABLE totals (id int PRIMARY KEY, n int);
    INSERT INTO parents VALUES (1, 1, 5, 0), (2, 2, 5, 1);
    INSERT INTO children VALUES (1, 1);
    INSERT INTO totals VALUES (1, 0);
    CREATE FUNCTION pay(a int, b int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        UPDATE parents SET n = n + 3 WHERE id = a;
        IF NOT FOUND THEN RETURN 'no payee'; END IF;
        BEGIN
            UPDATE parents SET n = n - 4 WHERE id = b;
            INSERT INTO children VALUES (a + b, b);
        EXCEPTION WHEN integrity_constraint_violation THEN RETURN SQLSTATE;
        END;
        RETURN 'paid';
    END $$;
    CREATE TABLE ledger (id int, day int, n int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
    CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
    CREATE TABLE ledger_2 PARTITION OF ledger FOR VALUES IN (2);
    CREATE TABLE ledger_3 (LIKE ledger INCLUDING ALL);
    INSERT INTO ledger VALUES (1, 1, 10), (2, 2, 10);
    CREATE FUNCTION held() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT sum(n) FROM parents); END';
    CREATE FUNCTION others(a int) RETURNS TABLE (other int) LANGUAGE plpgsql STABLE
        AS 'BEGIN RETURN QUERY SELECT n FROM parents WHERE id != a; END';
    CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE totals SET n = n + 1 WHERE id = 1;
        RETURN NULL;
    END $$;
    <trigger>";

const STATEMENTS: &[&str] = &[
    "UPDATE parents SET n = n + <key> WHERE <row>",
    "UPDATE parents SET n = n - 1 - <key> WHERE <row>",
    "UPDATE parents SET n = n - 3 WHERE id = <key> AND n >= 3",
    "UPDATE parents SET n = n * 2, kind = 1 - kind WHERE <row> RETURNING n",
    "UPDATE parents SET code = <key> + 1 WHERE <row>",
    "UPDATE parents SET n = parents.n + 1 FROM children WHERE parent = parents.id AND children.id = <key>",
    "DELETE FROM parents WHERE <row>",
    "INSERT INTO parents VALUES (<key>, <key> + 1, <key>)",
    "INSERT INTO parents VALUES (<key>, <key>, 1) ON CONFLICT <arbiter> DO NOTHING",
    "INSERT INTO parents VALUES (<key>, <key>, 1) ON CONFLICT <arbiter> DO UPDATE SET n = parents.n + 1 RETURNING id, n",
    "MERGE INTO parents USING (SELECT <key> AS key) given ON id = key WHEN MATCHED AND n > 5 THEN DELETE
        WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (key, key + 5, 1)",
    "SELECT * FROM parents WHERE <row> FOR <strength> <policy>",
    "SELECT id FROM parents ORDER BY id LIMIT 1 FOR <strength> <policy>",
    "SELECT * FROM parents LEFT JOIN children ON parent = parents.id ORDER BY parents.id, children.id",
    "INSERT INTO children VALUES (<key>, <key>)",
    "INSERT INTO children VALUES (<key>, NULL, <key>)",
    "UPDATE children SET parent = <key> WHERE id = <key>",
    "UPDATE children SET n = n + 1 WHERE id = <key>",
    "DELETE FROM children WHERE id = <key>",
    "SELECT pay(<key>, <key>)",
    "SELECT n FROM totals ORDER BY id",
    "SELECT n, held() FROM parents WHERE id = <key> FOR <strength>",
    "UPDATE parents SET n = held() % 9 WHERE <row> RETURNING n, held()",
    "SELECT id, other FROM parents, others(id) ORDER BY id, other",
    "<on the ledger>",
    "<on the ledger>",
    "<on the ledger>",
    "<definition>",
];
const ON_THE_LEDGER: &[&str] = &[
    "INSERT INTO ledger VALUES (<key>, <key>, 1)",
    "UPDATE ledger SET n = n + 1 WHERE id = <key> RETURNING day, n",
    "UPDATE ledger SET day = <key> WHERE id = <key>",
    "DELETE FROM ledger_1 WHERE id = <key>",
    "SELECT * FROM ledger ORDER BY id, day",
    "SELECT * FROM ledger WHERE id = <key> AND day = <key> FOR <strength> <policy>",
];
const DEFINITIONS: &[&str] = &[
    "ALTER TABLE ledger ATTACH PARTITION ledger_3 FOR VALUES IN (3)",
    "ALTER TABLE ledger ATTACH PARTITION ledger_3 FOR VALUES IN (3)",
    "ALTER TABLE ledger DETACH PARTITION ledger_2",
    "ALTER TABLE totals ADD COLUMN note int",
    "ALTER TABLE children ADD CHECK (n >= 0)",
    "TRUNCATE ledger",
];

const WIDE_SCHEMA: &str = "
    CREATE TABLE entries (batch int, line int, parent int REFERENCES parents <action>, PRIMARY KEY (batch, line))
        WITH (autovacuum_enabled = false);
    CREATE TABLE seats (id int PRIMARY KEY, place int UNIQUE INITIALLY DEFERRED);
    CREATE TABLE jobs (id int PRIMARY KEY, n int);
    INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0);
    INSERT INTO totals VALUES (2, 0);
    CREATE INDEX ON entries (parent)";

/// None locks two rows in an order that depends on the plan.
const WIDE_STATEMENTS: &[&str] = &[
    "UPDATE totals SET n = n + <key> WHERE id = <key>",
    "UPDATE totals SET n = n + 1 WHERE id = 1",
    "UPDATE totals SET n = n - 2 WHERE id = <key> AND n >= 2",
    "UPDATE parents SET kind = 2 WHERE <row> AND n > 1000",
    "DELETE FROM parents WHERE <row> AND n > 1000",
    "SELECT id FROM parents WHERE <row> AND n > 1000 FOR <strength> <policy>",
    "UPDATE parents SET n = n + 1 FROM (VALUES (<key>, 2 * <key>), (9, 0)) given (key, bound) WHERE id = key AND n > bound",
    "UPDATE parents SET n = n + 1 WHERE id IN (<key>, 9) RETURNING n",
    "SELECT * FROM parents WHERE id IN (<key>, <key>) ORDER BY id FOR <strength> <policy>",
    "INSERT INTO entries SELECT <key>, line, <key> FROM generate_series(1, 200) line",
    "INSERT INTO entries VALUES (<key>, 100 * <key>, <key>)",
    "DELETE FROM entries WHERE batch = <key> AND line = 100",
    "SELECT count(*) FROM entries WHERE parent = <key>",
    "SELECT count(*) FROM (SELECT FROM entries WHERE batch = <key> ORDER BY line FOR <strength> <policy>) locked",
    "UPDATE jobs SET n = n + 1 WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING *",
    "DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE <policy>) RETURNING *",
    "INSERT INTO jobs VALUES (<key>, 0), (<key> + 3, 0) ON CONFLICT (id) DO <upshot>",
    "INSERT INTO seats VALUES (3 * <key> + <key>, <key>)",
    "DO 'BEGIN LOCK totals IN <mode> MODE;END'",
];

pub const DEFINING: [&str; 3] = ["ALTER TABLE", "TRUNCATE", "LOCK totals"];

fn choices(grammar: Grammar, blank: &str) -> &'static [&'static str] {
    match blank {
        "action" => &[
            "",
            "ON DELETE RESTRICT",
            "ON DELETE CASCADE ON UPDATE CASCADE",
            "ON DELETE SET NULL ON UPDATE SET NULL",
            "DEFERRABLE INITIALLY DEFERRED",
        ],
        "arbiter" => &["(id)", "(code)"],
        "cursor" => &[
            "SELECT id, n, held() FROM parents ORDER BY id",
            "SELECT * FROM parents ORDER BY id FOR <strength>",
            "SELECT * FROM ledger ORDER BY id, day",
        ],
        "definition" => DEFINITIONS,
        "key" => &["1", "2", "3"],
        "level" => &["READ COMMITTED", "READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"],
        "on the ledger" => ON_THE_LEDGER,
        "policy" => &["", "", "NOWAIT", "SKIP LOCKED"],
        "row" => &["id = <key>", "id = <key>", "code = <key>", "id = <key> AND n > 2 * <key>"],
        "mode" => &["ROW SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE"],
        "statement" if grammar == Grammar::Wide => &["<basic statement>", "<wide statement>"],
        "statement" | "basic statement" => STATEMENTS,
        "upshot" => &["NOTHING", "UPDATE SET n = jobs.n + 1"],
        "wide statement" => WIDE_STATEMENTS,
        "strength" => &["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"],
        "trigger" => &[
            "",
            "",
            "CREATE TRIGGER tally AFTER INSERT OR DELETE ON children FOR EACH ROW EXECUTE FUNCTION tally()",
        ],
        _ => unreachable!("{blank}"),
    }
}

impl Grammar {
    pub fn nodes(self) -> u16 {
        if self == Grammar::Wide { 4 } else { 3 }
    }

    /// Fills each `<blank>` with one of its choices.
    fn fill(self, template: &str, random: &mut SmallRng) -> String {
        let mut text = template.to_owned();
        while let Some(start) = text.find('<') {
            let end = start + text[start..].find('>').unwrap();
            let choice = choices(self, &text[start + 1..end]).choose(random).unwrap();
            text.replace_range(start..=end, choice);
        }
        text
    }

    pub fn draw_query(self, random: &mut SmallRng, status: u8, sent: &Sent) -> String {
        let (has_savepoint, has_cursor) =
            (sent.all.contains("SAVEPOINT"), sent.all.contains("DECLARE"));
        let template = match (status, random.random_range(0..22)) {
            (b'I', ..8) => "BEGIN ISOLATION LEVEL <level>",
            (b'I', ..15) => "BEGIN ISOLATION LEVEL <level>; <statement>",
            (b'I', _) => "<statement>",
            (b'E', _) | (_, 0) if has_savepoint => "ROLLBACK TO s",
            (b'E', _) | (_, 1) => "ROLLBACK",
            (_, 2..5) => "COMMIT",
            (_, 5..7) => "SAVEPOINT s",
            (_, 7) => "<statement>; <statement>",
            (_, 8) => "<statement>; COMMIT",
            (_, 9..15) if has_cursor => "FETCH 1 c",
            (_, 9..11) => "DECLARE c CURSOR FOR <cursor>",
            _ => "<statement>",
        };
        let template =
            if self == Grammar::Wide { widen(template, random, status, sent) } else { template };
        self.fill(template, random)
    }

    pub fn draw_schema(self, random: &mut SmallRng) -> String {
        let more = if self == Grammar::Wide { WIDE_SCHEMA } else { "" };
        self.fill(&format!("{SCHEMA}; {more}"), random)
    }
}

fn widen(template: &'static str, random: &mut SmallRng, status: u8, sent: &Sent) -> &'static str {
    match (template, status, random.random_range(0..10)) {
        ("<statement>", _, 0) => "pipeline: <statement>; <statement>",
        ("<statement>", b'I', 1..4) => "BEGIN; <statement>; <statement>; <statement>; COMMIT",
        ("<statement>", b'T', 1..6) if sent.all.contains(PORTAL) => NEXT_ROW,
        ("<statement>", b'T', 1) => {
            "portal: SELECT * FROM parents ORDER BY id LIMIT 2 FOR <strength> <policy>"
        }
        ("<statement>", b'T', 2) => {
            "portal: SELECT * FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"
        }
        _ => template,
    }
}
