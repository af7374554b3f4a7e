//! Statements whose rows each need further locks get those a batch at a time, and no one else can tell.

use tidepool_testbed::{Client, Cluster, Postgres, RawClient, eventually, rows};

use crate::snapshots::{clients, run, value};

const ROWS: u32 = 1000;
const TABLES: &str = "
    CREATE TABLE t (id int PRIMARY KEY, tag text UNIQUE, n int);
    INSERT INTO t SELECT id, 'k' || id, id % 10 FROM generate_series(1, 1000) id;
    CREATE TABLE news AS SELECT id, 'k' || id AS tag, id % 7 AS n FROM generate_series(501, 1500) id ORDER BY md5(id::text)";
const CHILDREN: &str = "CREATE TABLE c (id int, parent int, other int, PRIMARY KEY (id));
    INSERT INTO c SELECT id, 1 + id % 900, 1 + id % 700 FROM generate_series(1, 1200) id
    UNION ALL SELECT -id, 5, NULL FROM generate_series(1, 100) id";

fn start() -> Cluster {
    crate::start("--nodes 3 --threads 1")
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

fn round_trips(plan: &[String]) -> u32 {
    let trips = plan.iter().find_map(|line| line.split_once("Round Trips: ")).expect("a count");
    trips.1.trim_end_matches(|it: char| !it.is_ascii_digit()).parse().unwrap()
}

fn await_a_waiter(watcher: &mut RawClient) {
    eventually("it waits", || {
        value(watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted") == "1"
    });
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
            assert!(round_trips(&plan) < ROWS / 5, "{statement}: {plan:#?}");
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
fn upserts_into_partitions_take_few_round_trips() {
    let partitioned = "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, tag text, n int, UNIQUE (tag, id)) PARTITION BY HASH (id);
        CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1); CREATE UNIQUE INDEX ON t1 (tag);
        INSERT INTO t SELECT id, 'k' || id, id % 10 FROM generate_series(1, 1000) id";
    let statements = [
        "DO NOTHING",
        "(id) DO NOTHING",
        "(id) DO UPDATE SET n = -t.n",
        "(tag, id) DO UPDATE SET n = -1 WHERE t.n > 3",
    ]
    .map(upsert);
    compare(&Vec::from_iter(statements.iter().map(|it| (partitioned, &it[..]))), true);
    let twice = "INSERT INTO t SELECT 900 + g % 300, 'k' || 950 + g % 170, g FROM generate_series(1, 600) g ON CONFLICT";
    compare(
        &[
            (partitioned, &format!("{twice} DO NOTHING")),
            (partitioned, &format!("{twice} (id) DO NOTHING")),
        ],
        false,
    );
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
        (
            &referring(
                "ON DELETE CASCADE; DELETE FROM c WHERE parent > 20;
                 CREATE OR REPLACE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                 CREATE TRIGGER idle AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION idle()",
            ),
            deleting,
        ),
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
        (
            "",
            "UPDATE t SET n = (n IN (SELECT nullif(other, 3) FROM c WHERE c.id <= t.id % 9 ORDER BY id FOR SHARE))::int WHERE id < 60",
        ),
        (
            "",
            "UPDATE t SET n = (nullif(id, 7) < ANY (SELECT other FROM c WHERE id BETWEEN -1 AND 30 ORDER BY id FOR SHARE))::int",
        ),
        (
            "",
            "UPDATE t SET n = ((id, n) <> ALL (SELECT parent, other % 10 FROM c WHERE id BETWEEN t.id - 3 AND t.id % 20 FOR SHARE))::int",
        ),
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
        await_a_waiter(&mut watcher);
        run(&mut holder, &format!("{later}; ROLLBACK"));
        assert_eq!(batch.lines().pop().unwrap(), "ROLLBACK", "{statement}");
    }
    for (statement, unneeded) in [
        (skipping, "id <= 1000"),
        ("SELECT g = ANY (SELECT id FROM t WHERE id > g - 9 ORDER BY id FOR UPDATE) FROM generate_series(20, 30) g", "id > 30"),
        ("SELECT g > ALL (SELECT id FROM t ORDER BY id LIMIT 900 FOR UPDATE) FROM unnest('{20, 5, 30}'::int[]) g", "id > 30"),
        ("SELECT FROM t ORDER BY id LIMIT 700 FOR UPDATE", "id > 700"),
        ("SELECT FROM t ORDER BY id LIMIT 700 FOR UPDATE; ROLLBACK; BEGIN; DECLARE few CURSOR FOR
            SELECT FROM t ORDER BY id LIMIT 700 FOR UPDATE; FETCH 20 FROM few", "id > 20"),
    ] {
        run(&mut batch, &format!("BEGIN; {statement}"));
        run(&mut holder, &free("t", unneeded));
        run(&mut batch, "ROLLBACK");
    }
}

#[test]
fn a_change_of_keys_takes_few_round_trips_after_a_wait() {
    let cluster = start();
    let [mut holder, mut batch, mut watcher] = clients(&cluster);
    run(&mut batch, "SET max_parallel_workers_per_gather = 0");
    for (held, end, changed) in [
        ("UPDATE t SET n = n + 1", "COMMIT", "900"),
        (
            "UPDATE t SET tag = tag || 'y' WHERE id % 3 = 0; DELETE FROM t WHERE id % 50 = 0",
            "COMMIT",
            "980",
        ),
        ("INSERT INTO t VALUES (0, 'k2x')", "ROLLBACK", "1000"),
    ] {
        run(&mut holder, &format!("DROP TABLE IF EXISTS t, news; {TABLES}"));
        run(&mut holder, &format!("BEGIN; {held}"));
        batch.query("EXPLAIN ANALYZE UPDATE t SET tag = tag || 'x' WHERE n < 10").send();
        await_a_waiter(&mut watcher);
        run(&mut holder, end);
        let plan = batch.lines();
        assert!(round_trips(&plan) < ROWS / 5, "{held}: {plan:#?}");
        assert_eq!(value(&mut watcher, "SELECT count(*) FROM t WHERE tag LIKE '%x'"), changed);
    }
}

#[test]
fn large_writes_take_few_round_trips_after_a_wait_and_in_little_memory() {
    let cluster = start();
    let [mut holder, mut batch, mut watcher] = clients(&cluster);
    run(
        &mut batch,
        "SET max_parallel_workers_per_gather = 0; SET tidepool.transaction_memory = '64kB'",
    );
    for (most_trips, statement) in [
        (1000, "UPDATE t SET tag = tag || 'x', n = 99 WHERE n < 10"),
        (1000, "DELETE FROM t WHERE n < 10"),
        (
            2000,
            "MERGE INTO t USING generate_series(1, 5000) g ON id = g WHEN MATCHED AND n < 10 THEN UPDATE SET n = 99",
        ),
    ] {
        run(
            &mut holder,
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, tag text UNIQUE, n int);
            INSERT INTO t SELECT id, 'k' || id, id % 10 FROM generate_series(1, 5000) id",
        );
        run(
            &mut holder,
            "BEGIN; SET LOCAL max_parallel_workers_per_gather = 0; UPDATE t SET n = n + 1",
        );
        batch.query(&format!("EXPLAIN ANALYZE {statement}")).send();
        await_a_waiter(&mut watcher);
        run(&mut holder, "COMMIT");
        let plan = batch.lines();
        assert!(round_trips(&plan) < most_trips, "{statement}: {plan:#?}");
        assert_eq!(
            value(&mut watcher, "SELECT count(*) || ' of ' || min(n) FROM t WHERE n < 99"),
            "500 of 10"
        );
    }
}

#[test]
fn a_cascade_that_waits_holds_no_more_than_postgres_would() {
    let cluster = start();
    let [mut holder, mut batch, mut watcher] = clients(&cluster);
    let waiting = referring(
        "ON DELETE CASCADE; CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql AS
           'BEGIN PERFORM pg_advisory_xact_lock(old.id); RETURN NULL; END';
         CREATE TRIGGER gate AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION gate()",
    );
    let keyed =
        referring("ON UPDATE CASCADE, DROP CONSTRAINT c_pkey, ADD PRIMARY KEY (parent, id)");
    let twice = referring(
        "ON DELETE CASCADE, ADD FOREIGN KEY (other) REFERENCES t ON DELETE SET NULL;
         CREATE INDEX ON c (other); TRUNCATE c; INSERT INTO c VALUES (1, 25, 20), (2, 23, NULL)",
    );
    let later = "SELECT FROM c WHERE parent > 23 FOR UPDATE NOWAIT";
    for (first, held, statement, later) in [
        (waiting, "SELECT pg_advisory_xact_lock(23)", "DELETE FROM t WHERE id > 9", later),
        (
            keyed,
            "SELECT FROM c WHERE parent = 23 FOR KEY SHARE",
            "UPDATE t SET id = -id WHERE id > 9",
            later,
        ),
        (
            twice,
            "SELECT FROM c WHERE id = 2 FOR UPDATE",
            "DELETE FROM t WHERE id > 9",
            "SELECT FROM c WHERE id = 1 FOR KEY SHARE NOWAIT",
        ),
    ] {
        run(
            &mut holder,
            &format!("DROP TABLE IF EXISTS c, t, news; {TABLES}; {CHILDREN}; {first}"),
        );
        run(&mut holder, &format!("BEGIN; {held}"));
        batch.query(&format!("BEGIN; {statement}; ROLLBACK")).send();
        await_a_waiter(&mut watcher);
        run(&mut holder, &format!("{later}; ROLLBACK"));
        assert_eq!(batch.lines().pop().unwrap(), "ROLLBACK", "{first}");
    }
}

#[test]
fn rows_that_do_nothing_skips_stay_free_though_it_spills() {
    let cluster = start();
    let [mut loader, mut other, _] = clients(&cluster);
    run(
        &mut loader,
        "CREATE TABLE t (id int PRIMARY KEY, tag text UNIQUE);
        INSERT INTO t SELECT id, 'k' || id FROM generate_series(1, 2000, 2) id",
    );
    for memory in ["64kB", "1MB"] {
        run(&mut loader, &format!("BEGIN; SET LOCAL tidepool.transaction_memory = '{memory}';
            INSERT INTO t SELECT id, 'k' || id FROM generate_series(1, 2200) id ON CONFLICT DO NOTHING"));
        run(
            &mut other,
            "BEGIN; SET LOCAL lock_timeout = '10s'; SELECT FROM t FOR UPDATE NOWAIT; DELETE FROM t; ROLLBACK",
        );
        run(&mut loader, "ROLLBACK");
    }
}
