//! Statements whose rows each need further locks or lookups get those a batch at a time, and no one else can tell.

use std::thread;

use tidepool_testbed::{Client, Postgres, eventually, rows};

use crate::start;

const ROWS: u32 = 1000;
const TABLES: &str = "
    CREATE TABLE t (id int PRIMARY KEY, tag text UNIQUE, n int);
    INSERT INTO t SELECT id, 'k' || id, id % 10 FROM generate_series(1, 1000) id;
    CREATE TABLE news AS SELECT id, 'k' || id AS tag, id % 7 AS n FROM generate_series(501, 1500) id ORDER BY md5(id::text)";
const CHILDREN: &str = "INSERT INTO c SELECT id, 1 + id % 900 FROM generate_series(1, 1200) id
                        UNION ALL SELECT -id, 5 FROM generate_series(1, 100) id";
const AUDITED: &str = "
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO c VALUES (new.id, old.n); RETURN NULL; END';
    CREATE TRIGGER note AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note(); ALTER TABLE c DROP CONSTRAINT c_pkey";
const MERGE: &str = "MERGE INTO t USING news s ON s.id = t.id WHEN MATCHED AND s.n < 2 THEN DELETE
    WHEN MATCHED THEN UPDATE SET tag = t.tag || s.n WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.tag, s.n)";

/// Each is what comes first, and a statement.
fn cases() -> Vec<(String, String)> {
    let refer =
        |how| format!("{CHILDREN}; ALTER TABLE c ADD FOREIGN KEY (parent) REFERENCES t {how}");
    let upsert = |how| format!("INSERT INTO t SELECT * FROM news ON CONFLICT {how}");
    let plain = [
        "UPDATE t SET tag = tag || 'x'",
        "UPDATE t SET tag = nullif('k' || id - 1, 'k77')",
        "UPDATE t SET id = -id",
        "WITH gone AS (DELETE FROM t RETURNING id, n) INSERT INTO c SELECT * FROM gone",
        "WITH held AS (SELECT id FROM t ORDER BY id FOR UPDATE) UPDATE t SET n = 0 FROM held WHERE held.id = t.id",
        "SELECT id FROM t ORDER BY id LIMIT 900 FOR SHARE NOWAIT",
        &upsert("DO NOTHING"),
        &upsert("(id) DO UPDATE SET tag = excluded.tag || 'x' WHERE t.n > 1"),
        &upsert("(tag) DO UPDATE SET n = t.n + excluded.n"),
        MERGE,
    ];
    let prepared = [
        (AUDITED.to_owned(), MERGE),
        (AUDITED.to_owned(), &upsert("(id) DO UPDATE SET n = 0")),
        (refer("; DELETE FROM c WHERE parent > 5"), "DELETE FROM t WHERE id > 5"),
        (
            refer("; CREATE INDEX ON c (parent); DELETE FROM c WHERE parent > 5"),
            "DELETE FROM t WHERE id > 5",
        ),
        (refer("ON DELETE CASCADE; CREATE INDEX ON c (parent)"), "DELETE FROM t WHERE n > 0"),
        (refer("ON DELETE SET NULL"), "DELETE FROM t WHERE n > 0"),
    ];
    let all = plain.map(|it| (String::new(), it)).into_iter().chain(prepared);
    all.map(|(first, statement)| (first, statement.to_owned())).collect()
}

fn begin(client: &mut Client, first: &str) {
    let children = "CREATE TABLE c (id int PRIMARY KEY, parent int)";
    client.batch_execute(&format!("BEGIN; {children}; {first}")).unwrap();
}

fn contents_and_rollback(client: &mut Client) -> Vec<String> {
    let digest = |it| format!("SELECT md5(string_agg(r::text, '' ORDER BY id)) FROM {it} r");
    rows(client, &format!("{}; {}; ROLLBACK", digest("t"), digest("c")))
}

#[test]
fn they_take_few_round_trips_and_come_out_as_on_postgres() {
    let (cluster, postgres) = (start("--nodes 2 --threads 1"), Postgres::start());
    let mut clients = [postgres.connect("postgres"), cluster.connect(0)];
    clients.iter_mut().for_each(|client| client.batch_execute(TABLES).unwrap());
    let [theirs, ours] = &mut clients;
    for (first, statement) in cases() {
        begin(theirs, &format!("{first}; {statement}"));
        let expected = contents_and_rollback(theirs);

        begin(ours, &first);
        let plan = rows(ours, &format!("EXPLAIN ANALYZE {statement}"));
        let trips = plan.iter().find_map(|line| line.split_once("Round Trips: ")).expect("a count");
        assert!(trips.1.parse::<u32>().unwrap() < ROWS / 8, "{statement}: {plan:#?}");
        assert_eq!(contents_and_rollback(ours), expected, "{statement}");

        for setting in ["tidepool.transaction_memory = 64", "debug_parallel_query = on"] {
            begin(ours, &format!("SET LOCAL {setting}; {first}; {statement}"));
            assert_eq!(contents_and_rollback(ours), expected, "{setting}: {statement}");
        }
    }
}

#[test]
fn a_statement_holds_none_while_it_waits_or_when_it_has_ended() {
    let cluster = start("--nodes 2 --threads 1");
    let (mut holder, mut batch) = (cluster.connect(0), cluster.connect(1));
    holder.batch_execute(TABLES).unwrap();
    let skipping = "INSERT INTO t SELECT * FROM news ORDER BY id ON CONFLICT DO NOTHING";
    let later = "SELECT count(*) FROM (SELECT FROM t WHERE id > 600 FOR UPDATE NOWAIT) free";
    for statement in [skipping, "SELECT FROM t ORDER BY id LIMIT 900 FOR UPDATE"] {
        rows(&mut holder, "BEGIN; UPDATE t SET n = length(tag) WHERE id = 600");
        thread::scope(|scope| {
            scope.spawn(|| {
                rows(
                    &mut batch,
                    &format!("BEGIN; SET LOCAL lock_timeout = '60s'; {statement}; ROLLBACK"),
                )
            });
            let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
            let mut watcher = cluster.connect(0);
            eventually("it waits", || rows(&mut watcher, waiting) == ["1"]);
            assert_eq!(rows(&mut holder, &format!("{later}; ROLLBACK")), ["400"]);
        });
    }
    for memory in ["16MB", "1kB"] {
        rows(
            &mut batch,
            &format!("BEGIN; SET LOCAL tidepool.transaction_memory = '{memory}'; {skipping}"),
        );
        assert_eq!(rows(&mut holder, later), ["400"]);
        rows(&mut batch, "ROLLBACK");
    }
}
