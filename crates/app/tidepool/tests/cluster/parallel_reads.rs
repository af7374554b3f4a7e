//! Large queries that use every shard: they give what one thread would, whatever befalls a worker.

use std::thread;

use tidepool_testbed::{Client, Cluster, eventually, rows, sqlstate};

use crate::start;

const TABLES: &str = "
    CREATE TABLE owners (id int PRIMARY KEY, region int, name text);
    CREATE TABLE moves (id int, day int, owner int, amount numeric(9,2), PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE early PARTITION OF moves FOR VALUES FROM (0) TO (50);
    CREATE TABLE late PARTITION OF moves FOR VALUES FROM (50) TO (100);
    INSERT INTO owners SELECT i, i % 7, md5(i::text) FROM generate_series(1, 3000) i;
    INSERT INTO moves SELECT i, i % 100, nullif(i * 7919 % 3100, 0), i * 31 % 9973 / 100.0 FROM generate_series(1, 20000) i;
    CREATE TABLE cards (id int PRIMARY KEY, owner int, issued int); CREATE INDEX ON cards (owner, issued);
    INSERT INTO cards SELECT i, i * 13 % 3100, i * 17 % 501 FROM generate_series(1, 9000) i;
    ANALYZE";

fn connect(cluster: &Cluster, node: u16) -> Client {
    let mut client = cluster.connect(node);
    rows(&mut client, "SET parallel_setup_cost = 10");
    client
}

fn workers_of(client: &mut Client, query: &str) -> usize {
    let plan = rows(client, &format!("EXPLAIN ANALYZE {query}"));
    let counts = plan.iter().filter_map(|line| line.trim().strip_prefix("Workers Launched: "));
    counts.map(|count| count.parse().unwrap()).min().unwrap_or(0)
}

fn assert_same_as_serial(client: &mut Client, query: &str) {
    let parallel = rows(client, query);
    rows(client, "SET max_parallel_workers_per_gather = 0");
    assert!(parallel == rows(client, query) && !parallel.is_empty(), "{query}");
    rows(client, "RESET max_parallel_workers_per_gather");
}

#[test]
fn every_operator_gives_the_serial_answer_from_workers() {
    let cluster = start("--nodes 2 --threads 2");
    let mut client = connect(&cluster, 0);
    client.batch_execute(TABLES).unwrap();
    for query in include_str!("parallel_reads.sql").split_terminator(";\n") {
        assert!(workers_of(&mut client, query) > 1, "{query}");
        assert_same_as_serial(&mut client, query);
    }

    let total = "SELECT count(*), sum(amount) FROM moves JOIN owners o ON o.id = owner";
    let before = rows(&mut client, total);
    rows(&mut client, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    rows(&mut cluster.connect(1), "DELETE FROM moves WHERE id % 10 = 0");
    assert!(workers_of(&mut client, total) > 1);
    assert_eq!(rows(&mut client, total), before, "workers read at their leader's snapshot");
    rows(&mut client, "DELETE FROM owners WHERE id < 100");
    assert_ne!(rows(&mut client, total), before);
    assert_same_as_serial(&mut client, total);
    rows(&mut client, "ROLLBACK");
    rows(
        &mut client,
        "BEGIN; SET LOCAL tidepool.transaction_memory = 0; UPDATE moves SET amount = 1",
    );
    assert_eq!(rows(&mut client, "SELECT sum(amount) FROM moves"), ["18000.00"]);
    rows(&mut client, "ROLLBACK");

    let sums = "SELECT owner, sum(amount) AS total FROM moves GROUP BY 1";
    rows(
        &mut client,
        &format!("CREATE TABLE copied AS {sums}; CREATE MATERIALIZED VIEW kept AS {sums}"),
    );
    assert!(workers_of(&mut client, &format!("INSERT INTO copied {sums}")) > 1);
    let balance = "REFRESH MATERIALIZED VIEW kept;
        SELECT (SELECT sum(total) FROM copied) + (SELECT sum(total) FROM kept) - 3 * sum(amount) FROM moves";
    assert_eq!(rows(&mut client, balance), ["0.00"]);

    let failing = "SELECT sum(1 / (owner - 77)) FROM moves";
    assert_eq!(sqlstate(&mut client, failing), "22012");
    let unreached = format!("SELECT count(*) FROM moves WHERE day >= 0 OR id > ({failing})");
    assert_eq!(rows(&mut client, &unreached), ["18000"]);

    let policy = "CREATE ROLE clerk; GRANT SELECT ON moves TO clerk; ALTER TABLE moves ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON moves USING (owner % 2 = current_setting('app.half')::int AND current_user = 'clerk');
        CREATE FUNCTION runner(bigint) RETURNS int STABLE PARALLEL SAFE LANGUAGE plpgsql AS 'BEGIN RETURN pg_backend_pid(); END'";
    rows(&mut client, policy);
    let odd = rows(&mut client, "SELECT count(*) FROM moves WHERE owner % 2 = 1");
    rows(&mut client, "SET ROLE clerk; SET app.half = 1");
    // Under a policy, EXPLAIN does not say who has done the work.
    let leader = rows(&mut client, "SELECT pg_backend_pid()").remove(0);
    assert_eq!(
        rows(&mut client, &format!("SELECT count(*) FROM moves WHERE runner(id) <> {leader}")),
        odd
    );
    assert_eq!(rows(&mut client, "SELECT count(*) FROM moves"), odd);
    assert_eq!(sqlstate(&mut client, total), "42501");

    let [holder, watcher] = &mut [0, 1].map(|node| cluster.connect(node));
    let gate = "CREATE TABLE gate AS SELECT true AS is_open; GRANT SELECT ON gate TO clerk;
        CREATE FUNCTION passes(id int) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE
        AS 'BEGIN RETURN (SELECT is_open FROM gate); END';
        CREATE POLICY gated ON moves AS RESTRICTIVE USING (id % 97 > 0 OR passes(id))";
    rows(holder, gate);
    rows(holder, "BEGIN; LOCK gate");
    let report = thread::spawn(move || rows(&mut client, "SELECT count(*) FROM moves"));
    let waiting = "SELECT FROM pg_locks WHERE NOT granted";
    eventually("several workers apply the policy", || rows(watcher, waiting).len() > 1);
    rows(holder, "COMMIT");
    assert_eq!(report.join().unwrap(), odd);
}

#[test]
fn a_cancel_ends_the_workers_and_a_dead_one_costs_only_time() {
    let cluster = start("--nodes 4 --threads 1");
    let (mut client, mut holder) = (connect(&cluster, 0), cluster.connect(1));
    client.batch_execute(TABLES).unwrap();
    let gate = "CREATE TABLE gate AS SELECT 1 AS n; SET debug_parallel_query = on;
        CREATE FUNCTION pass(id int) RETURNS int LANGUAGE plpgsql STABLE PARALLEL SAFE
        AS 'BEGIN IF id % 500 = 0 THEN RETURN (SELECT n FROM gate); END IF; RETURN 1; END'";
    rows(&mut client, gate);
    let query =
        "SELECT count(*), sum(n) FROM (SELECT sum(pass(id)) AS n FROM moves GROUP BY owner) t";
    assert_eq!(workers_of(&mut client, query), 4);

    let mut watcher = cluster.connect(1);
    let mut waiting = || rows(&mut watcher, "SELECT FROM pg_locks WHERE NOT granted").len();
    let cancel =
        format!("SELECT pg_cancel_backend({})", rows(&mut client, "SELECT pg_backend_pid()")[0]);
    rows(&mut holder, "BEGIN; LOCK gate");
    thread::scope(|scope| {
        let report = scope.spawn(|| sqlstate(&mut client, query));
        eventually("workers wait at the gate", || waiting() > 1);
        rows(&mut holder, &cancel);
        assert_eq!(report.join().unwrap(), "57014");
    });
    eventually("they have all ended", || waiting() == 0);
    thread::scope(|scope| {
        let report = scope.spawn(|| rows(&mut client, query));
        eventually("workers wait at the gate", || waiting() > 1);
        cluster.kill("node3");
        rows(&mut holder, "COMMIT");
        assert_eq!(report.join().unwrap(), ["3100|20000"]);
    });
    assert_eq!(workers_of(&mut client, query), 3);
}
