//! Finding what is slow, big or in the way with PostgreSQL's views, from any node.

use std::thread;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Client, Cluster, eventually, rows, sqlstate};

use crate::{Load, start, start_with_bank};

fn log_in(cluster: &Cluster, node: u16, user: &str) -> Result<Client, String> {
    let connected = cluster.config(node).user(user).password("secret").connect(NoTls);
    connected.map_err(|error| error.code().unwrap().code().to_owned())
}

fn log_of(cluster: &Cluster, name: &str) -> String {
    std::fs::read_to_string(cluster.process(name).log).unwrap()
}

#[test]
fn every_transfer_of_every_node_is_counted_once() {
    let cluster = start_with_bank("--nodes 3", 1000);
    let admin = &mut cluster.connect(0);
    rows(admin, "CREATE EXTENSION pg_stat_statements; SELECT pg_stat_statements_reset()");
    Load::start(&cluster, "--clients 9 --seconds 2 --hot 50").finish();
    let inserted =
        "SELECT sum(rows) FROM pg_stat_statements WHERE query LIKE 'INSERT INTO transfers%'";
    assert_eq!(rows(admin, inserted), rows(admin, "SELECT count(*) FROM transfers"));

    // The second guesses wrong, and runs again.
    rows(admin, "CREATE TABLE once (id int PRIMARY KEY)");
    for node in 0..3 {
        let sql = format!("insert into once values ({}) on conflict do nothing", node / 2);
        rows(&mut cluster.connect(node), &sql);
    }
    let once = "SELECT query, calls, rows, min_exec_time <= max_exec_time FROM pg_stat_statements
                WHERE query LIKE 'insert into once%'";
    assert_eq!(rows(admin, once), ["insert into once values ($1) on conflict do nothing|3|2|t"]);
}

#[test]
fn slow_and_denied_statements_are_logged_and_monitors_see_all() {
    let cluster = start("--nodes 2");
    let admin = &mut cluster.connect(0);
    rows(
        admin,
        "CREATE TABLE vault (pin text); CREATE USER clerk PASSWORD 'secret' CONNECTION LIMIT 1;
         CREATE USER watcher PASSWORD 'secret' IN ROLE pg_monitor;
         ALTER DATABASE tidepool SET log_min_duration_statement = '200ms'",
    );
    let mut clerk = log_in(&cluster, 1, "clerk").unwrap();
    assert_eq!(log_in(&cluster, 0, "clerk").err().unwrap(), "53300");
    assert_eq!(sqlstate(&mut clerk, "SET log_min_duration_statement = -1"), "42501");
    assert_eq!(sqlstate(&mut clerk, "SELECT pg_stat_statements_reset()"), "42501");
    assert!(clerk.query("SELECT * FROM vault WHERE pin = 'sesame'", &[]).is_err());
    rows(&mut clerk, "SELECT pg_sleep(0.2), 'sesame'");
    let log = log_of(&cluster, "node1");
    let logs = |what, sql| log.lines().any(|line| line.contains(what) && line.contains(sql));
    assert!(logs("slow statement", "SELECT pg_sleep($1), $2"), "{log}");
    assert!(logs("denied", "SELECT * FROM vault WHERE pin = $1"), "{log}");
    rows(admin, "INSERT INTO vault VALUES ('sesame')");
    rows(&mut cluster.connect(1), "SELECT pg_sleep(0.2) FROM vault WHERE pin LIKE 'sesame%'");
    let log = log_of(&cluster, "node1");
    assert!(
        log.lines().any(|it| it.contains("slow statement") && it.contains("Seq Scan on vault")),
        "{log}"
    );
    assert!(!log.contains("sesame"), "{log}");

    let watcher = &mut log_in(&cluster, 0, "watcher").unwrap();
    let created = "SELECT query FROM pg_stat_statements WHERE query LIKE 'CREATE USER clerk%'";
    assert_eq!(rows(watcher, created), ["CREATE USER clerk PASSWORD $1 CONNECTION LIMIT $2"]);
    assert!(rows(&mut clerk, created).is_empty());
    assert_eq!(sqlstate(watcher, "SELECT * FROM vault"), "42501");
    assert_eq!(sqlstate(admin, "DROP ROLE pg_monitor"), "42939");
    drop(clerk);
    eventually("there is room again", || log_in(&cluster, 0, "clerk").is_ok());
}

#[test]
fn locks_and_blockers_are_shown_across_nodes() {
    let cluster = start("");
    let (holder, watcher) = (&mut cluster.connect(0), &mut cluster.connect(2));
    rows(holder, "CREATE TABLE cells (id int PRIMARY KEY); INSERT INTO cells VALUES (1)");
    let pid = rows(holder, "SELECT pg_backend_pid()").remove(0);
    // Who waits for whom, as PostgreSQL's wiki has it.
    let pairs = "SELECT w.locktype, w.relation::regclass, w.objid, w.mode, h.pid, pg_blocking_pids(w.pid)
        FROM pg_locks w JOIN pg_locks h ON h.locktype = w.locktype AND h.pid <> w.pid
          AND (h.relation, h.transactionid, h.objid) IS NOT DISTINCT FROM (w.relation, w.transactionid, w.objid)
        WHERE h.granted AND NOT w.granted";
    for (holding, wanting, shown) in [
        ("BEGIN; DELETE FROM cells", "SELECT FROM cells FOR UPDATE", "transactionid|||ShareLock"),
        ("BEGIN; TABLE cells", "TRUNCATE cells", "relation|cells||AccessExclusiveLock"),
        ("BEGIN; LOCK cells", "TABLE cells", "relation|cells||AccessShareLock"),
        ("SELECT pg_advisory_lock(7)", "SELECT pg_advisory_lock(7)", "advisory||7|ExclusiveLock"),
    ] {
        rows(holder, holding);
        let mut waiter = cluster.connect(1);
        let waiting = thread::spawn(move || rows(&mut waiter, wanting));
        eventually(shown, || rows(watcher, pairs) == [format!("{shown}|{pid}|{{{pid}}}")]);
        rows(holder, "ROLLBACK; SELECT pg_advisory_unlock_all()");
        waiting.join().unwrap();
    }
    let held = format!("SELECT locktype FROM pg_locks WHERE pid = {pid}");
    assert_eq!(rows(watcher, &held), [""; 0]);
}

#[test]
fn sizes_progress_and_the_times_of_a_plans_steps() {
    let cluster = start("--nodes 2");
    let (mut builder, watcher) = (cluster.connect(0), &mut cluster.connect(1));
    rows(
        watcher,
        "CREATE TABLE big AS SELECT n, repeat('x', 200) FROM generate_series(1, 20000) n",
    );
    rows(watcher, "CREATE TABLE small (n int UNIQUE); INSERT INTO small VALUES (1)");
    let small = "SELECT pg_relation_size('small'), pg_indexes_size('small'), pg_total_relation_size('small')";
    assert_eq!(rows(watcher, small), ["8192|8192|16384"]);
    let big = "SELECT pg_relation_size('big') BETWEEN 4e6 AND 12e6 AND pg_database_size('tidepool') > 4e6";
    eventually("the stores have the pages", || rows(watcher, big) == ["t"]);

    // The build stops at one row, for as long as the watcher holds a lock.
    rows(
        watcher,
        "CREATE FUNCTION gate(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
         'BEGIN IF n = 10000 THEN PERFORM pg_advisory_xact_lock(1); END IF; RETURN n; END';
         SELECT pg_advisory_lock(1)",
    );
    let building = thread::spawn(move || rows(&mut builder, "CREATE INDEX ON big (gate(n))"));
    let progress = "SELECT relid::regclass, phase, blocks_done BETWEEN 1 AND blocks_total - 1
                    FROM pg_stat_progress_create_index WHERE tuples_done BETWEEN 7000 AND 10000";
    eventually("it is half way", || {
        rows(watcher, progress) == ["big|building index: scanning table|t"]
    });
    rows(watcher, "SELECT pg_advisory_unlock(1)");
    building.join().unwrap();
    assert_eq!(rows(watcher, "SELECT count(*) FROM pg_stat_progress_create_index"), ["0"]);

    let plan = "EXPLAIN (ANALYZE, FORMAT json) SELECT count(*) FROM pg_sleep(0.05)";
    let plan: serde_json::Value = serde_json::from_str(&rows(watcher, plan)[0]).unwrap();
    let time = |step: &serde_json::Value| step["Actual Total Time"].as_f64().unwrap();
    assert!(
        (50.0..=time(&plan[0]["Plan"])).contains(&time(&plan[0]["Plan"]["Plans"][0])),
        "{plan}"
    );
}

#[test]
fn unknown_outcomes_are_counted_from_zero_so_that_the_first_raises_the_alert() {
    let metrics = start("--nodes 1").process("node0").get("/metrics").unwrap();
    assert!(metrics.contains("tidepool_engine_errors_total{sqlstate=\"08007\"} 0\n"));
}

#[test]
fn scans_and_rows_are_counted_for_each_table_and_index_across_nodes() {
    let cluster = start("--nodes 3");
    let [first, second, watcher] = &mut [0, 1, 2].map(|node| cluster.connect(node));
    rows(
        first,
        "CREATE TABLE t (id int PRIMARY KEY, owner int, n int); CREATE INDEX used ON t (owner); CREATE INDEX unused ON t (n, owner);
         CREATE TABLE child (t int REFERENCES t); CREATE INDEX for_the_key ON child (t);
         INSERT INTO t SELECT g, g / 4, g % 97 FROM generate_series(1, 20000) g; ANALYZE; SELECT pg_stat_reset()",
    );
    rows(first, "SELECT count(*) FROM t WHERE id + n = 0");
    rows(second, "SELECT * FROM t WHERE id = 7");
    rows(second, "SELECT * FROM t WHERE owner = 9");
    rows(first, "INSERT INTO t VALUES (-1), (-2), (-3)");
    rows(second, "UPDATE t SET n = 5 WHERE id = -1");
    rows(second, "UPDATE t SET n = 5 WHERE id = -2");
    rows(first, "DELETE FROM t WHERE id = -3");
    let tables =
        "SELECT seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins, n_tup_upd, n_tup_del
        FROM pg_stat_user_tables WHERE relname = 't'";
    assert_eq!(rows(watcher, tables), ["1|20000|5|8|3|2|1"]);
    let indexes =
        "SELECT indexrelname, idx_scan, idx_tup_read FROM pg_stat_user_indexes ORDER BY 1";
    assert_eq!(rows(watcher, indexes), ["for_the_key|1|0", "t_pkey|4|4", "unused|0|0", "used|1|4"]);
}

#[test]
fn a_large_object_is_refused_with_what_to_write_instead() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    let error = client.batch_execute("SELECT lo_from_bytea(0, 'signed')").unwrap_err();
    let error = error.as_db_error().unwrap();
    assert!(error.code().code() == "0A000" && error.hint().unwrap().contains("bytea"));
    let for_drivers = "SELECT count(*) FROM pg_proc WHERE proname IN ('lo_creat', 'lo_open', 'lowrite', 'loread')";
    assert_eq!(rows(client, for_drivers), ["4"]);
}
