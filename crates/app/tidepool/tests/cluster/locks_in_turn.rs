//! Statements whose rows each need further locks get those a batch at a time, and no one else can tell.

use tidepool_testbed::{Client, Cluster, Postgres, eventually, rows};

use crate::snapshots::{clients, run, value};
use crate::{TIDEPOOL, words};

const ROWS: u32 = 1000;
const TABLES: &str = "
    CREATE TABLE t (id int PRIMARY KEY, tag text UNIQUE, n int);
    INSERT INTO t SELECT id, 'k' || id, id % 10 FROM generate_series(1, 1000) id;
    CREATE TABLE news AS SELECT id, 'k' || id AS tag, id % 7 AS n FROM generate_series(501, 1500) id ORDER BY md5(id::text)";
const CHILDREN: &str = "CREATE TABLE c (id int, parent int, other int, PRIMARY KEY (id));
    INSERT INTO c SELECT id, 1 + id % 900, 1 + id % 700 FROM generate_series(1, 1200) id
    UNION ALL SELECT -id, 5, NULL FROM generate_series(1, 100) id";

fn start() -> Cluster {
    let shortcuts = [("TIDEPOOL_SHORTCUTS", "locks_in_turn=on")];
    Cluster::start_in(&shortcuts, TIDEPOOL, &words("--nodes 3 --threads 1"))
}

fn referring(how: &str) -> String {
    format!("ALTER TABLE c ADD FOREIGN KEY (parent) REFERENCES t {how}; CREATE INDEX ON c (parent)")
}

fn upsert(how: &str) -> String {
    format!("INSERT INTO t SELECT * FROM news ON CONFLICT {how}")
}

/// Both tables' rows, or the statement's error.
fn outcome(client: &mut Client, statement: &str) -> Vec<String> {
    let digest = |it| format!("SELECT md5(string_agg(r::text, '' ORDER BY r)) FROM {it} r");
    let outcome = match client.batch_execute(&format!("BEGIN; {statement}")) {
        Ok(()) => rows(client, &format!("{}; {}", digest("t"), digest("c"))),
        Err(error) => vec![error.code().unwrap().code().to_owned()],
    };
    client.batch_execute("ROLLBACK").unwrap();
    outcome
}

/// Each case is what comes first, and a statement.
fn compare(cases: &[(&str, &str)], are_quick: bool) {
    let (cluster, postgres) = (start(), Postgres::start());
    let mut both = [postgres.connect("postgres"), cluster.connect(1)];
    for (first, statement) in cases {
        let setup = format!("DROP TABLE IF EXISTS c, t, news; {TABLES}; {CHILDREN}; {first}");
        both.iter_mut().for_each(|client| client.batch_execute(&setup).unwrap());
        let [theirs, ours] = &mut both;
        let expected = outcome(theirs, statement);
        for setting in
            ["work_mem = '4MB'", "tidepool.transaction_memory = 64", "debug_parallel_query = on"]
        {
            let found = outcome(ours, &format!("SET LOCAL {setting}; {statement}"));
            assert_eq!(found, expected, "{setting}: {first}; {statement}");
        }
        if are_quick {
            let plan = rows(ours, &format!("BEGIN; EXPLAIN ANALYZE {statement}; ROLLBACK"));
            let trips =
                plan.iter().find_map(|line| line.split_once("Round Trips: ")).expect("a count");
            assert!(trips.1.parse::<u32>().unwrap() < ROWS / 5, "{statement}: {plan:#?}");
        }
    }
}

#[test]
fn changes_of_keys_and_upserts_take_few_round_trips() {
    let statements = [
        "UPDATE t SET tag = tag || 'x'",
        "UPDATE t SET tag = nullif('k' || id - 1, 'k77')",
        "UPDATE t SET id = -id",
        "UPDATE t SET tag = news.tag || 'x' FROM news WHERE news.id = t.id",
        "UPDATE t SET n = 0 WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 900 FOR UPDATE)",
        "SELECT id FROM t ORDER BY id LIMIT 900 FOR SHARE",
        "SELECT pg_advisory_xact_lock(id) FROM t ORDER BY id",
        "SELECT count(*) FILTER (WHERE pg_try_advisory_xact_lock(id)) FROM t",
        &upsert("DO NOTHING"),
        &upsert("(id) DO UPDATE SET tag = excluded.tag || 'x'"),
        &upsert("(tag) DO UPDATE SET n = t.n + excluded.n WHERE t.n > 1"),
    ];
    compare(&statements.map(|it| ("", it)), true);
}

#[test]
fn cascades_take_few_round_trips() {
    let deleting = "DELETE FROM t WHERE n > 0";
    let cases = [
        (&referring("ON DELETE CASCADE")[..], deleting),
        (&referring("ON DELETE CASCADE; ALTER TABLE c ADD UNIQUE (parent, id)"), deleting),
        (&referring("ON DELETE SET NULL"), deleting),
        ("ALTER TABLE c ADD FOREIGN KEY (parent) REFERENCES t ON DELETE SET NULL", deleting),
        (&referring("ON UPDATE CASCADE"), "UPDATE t SET id = -id"),
    ];
    compare(&cases, true);
}

#[test]
fn rows_of_one_batch_that_meet_come_out_as_on_postgres() {
    let both_ways = referring(
        "ON UPDATE CASCADE ON DELETE CASCADE, ADD FOREIGN KEY (other) REFERENCES t ON UPDATE CASCADE ON DELETE SET NULL;
         CREATE INDEX ON c (other)",
    );
    let keyed =
        format!("ALTER TABLE c DROP CONSTRAINT c_pkey, ADD PRIMARY KEY (parent, id); {both_ways}");
    let adopting = referring(
        "ON DELETE CASCADE; CREATE OR REPLACE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO t VALUES (old.id + 3); INSERT INTO c VALUES (5000 + old.id, old.id + 3); RETURN NULL; END $$;
         CREATE TRIGGER adopt AFTER DELETE ON t FOR EACH ROW WHEN (old.id % 50 = 0) EXECUTE FUNCTION adopt()",
    );
    let twice = "INSERT INTO t SELECT 900 + g % 300, 'k' || 950 + g % 170, g FROM generate_series(1, 600) g ON CONFLICT";
    let cases = [
        (&both_ways[..], "DELETE FROM t WHERE n > 2"),
        (&keyed, "UPDATE t SET id = -id"),
        (&keyed, "UPDATE t SET id = id - 1"),
        (&adopting, "DELETE FROM t WHERE id < 900"),
        ("", "UPDATE t SET tag = 'k' || id + 1"),
        ("", "UPDATE t SET tag = 'x' || id % 990"),
        ("", "UPDATE t SET id = id + 1000 + 0 / (id - 700)"),
        ("", &format!("{twice} DO NOTHING")),
        ("", &format!("{twice} (tag) DO UPDATE SET n = 0")),
        (
            "",
            "INSERT INTO t SELECT g, 'k' || g + 1 FROM generate_series(500, 900) g ON CONFLICT (id) DO UPDATE SET id = t.id + 2000",
        ),
        (
            "",
            "INSERT INTO t SELECT -g, 'k' || g FROM generate_series(900, 2, -1) g ON CONFLICT (tag) DO UPDATE SET tag = 'x' || t.id",
        ),
    ];
    compare(&cases, false);
}

#[test]
fn a_statement_that_waits_holds_no_later_lock_and_leaves_none_that_it_has_not_needed() {
    let cluster = start();
    let [mut holder, mut batch, mut watcher] = clients(&cluster);
    run(&mut holder, &format!("{TABLES}; {CHILDREN}; {}", referring("ON DELETE CASCADE")));
    let free =
        |table, condition| format!("SELECT FROM {table} WHERE {condition} FOR UPDATE NOWAIT");
    let skipping = "INSERT INTO t SELECT * FROM news ORDER BY id ON CONFLICT DO NOTHING";
    for (held, statement, later) in [
        ("UPDATE t SET n = length(tag) WHERE id = 600", skipping, &free("t", "id > 600")[..]),
        (
            "SELECT FROM t WHERE id = 600 FOR UPDATE",
            "SELECT FROM t ORDER BY id LIMIT 900 FOR UPDATE",
            &free("t", "id > 600"),
        ),
        ("SELECT FROM c WHERE id = 599 FOR UPDATE", "DELETE FROM t", &free("c", "parent > 600")),
        (
            "INSERT INTO t VALUES (0, 'x600')",
            "UPDATE t SET tag = 'x' || id",
            "INSERT INTO t VALUES (-1, 'x601')",
        ),
        (
            "SELECT pg_advisory_xact_lock(600)",
            "SELECT pg_advisory_xact_lock(id) FROM t ORDER BY id",
            "SELECT pg_advisory_xact_lock(601)",
        ),
    ] {
        run(&mut holder, &format!("BEGIN; SET LOCAL lock_timeout = '20s'; {held}"));
        batch.query(&format!("BEGIN; {statement}; ROLLBACK")).send();
        eventually("it waits", || {
            value(&mut watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted") == "1"
        });
        run(&mut holder, &format!("{later}; ROLLBACK"));
        assert_eq!(batch.lines().pop().unwrap(), "ROLLBACK", "{statement}");
    }
    for (statement, unneeded) in [
        (skipping, "id <= 1000"),
        ("SELECT FROM t ORDER BY id LIMIT 700 FOR UPDATE", "id > 700"),
        ("SELECT FROM t ORDER BY id LIMIT 700 FOR UPDATE; ROLLBACK; BEGIN; DECLARE few CURSOR FOR
            SELECT FROM t ORDER BY id LIMIT 700 FOR UPDATE; FETCH 20 FROM few", "id > 20"),
    ] {
        run(&mut batch, &format!("BEGIN; {statement}"));
        run(&mut holder, &free("t", unneeded));
        run(&mut batch, "ROLLBACK");
    }
}
