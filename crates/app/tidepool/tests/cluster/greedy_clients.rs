//! A client that computes, stalls or crowds the node can be stopped, and keeps no one waiting for ever.

use std::time::{Duration, Instant};

use tidepool_testbed::{Cluster, PASSWORD, RawClient, describe, eventually, rows, sqlstate};

use crate::{TIDEPOOL, start};

/// Each of these takes minutes, or for ever, if its bug is there.
const PATIENCE: Duration = Duration::from_secs(15);

pub(crate) fn raw(cluster: &Cluster, node: u16) -> RawClient {
    RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap()
}

/// The last line of the answer.
#[track_caller]
fn promptly(client: &mut RawClient, sql: &str) -> String {
    client.query(sql).send();
    assert!(!client.is_silent_for(PATIENCE), "no answer to {sql:.200}");
    client.lines().pop().unwrap_or_default()
}

#[test]
fn a_long_expression_is_answered_or_refused() {
    let cluster = start("--nodes 1");
    let client = &mut raw(&cluster, 0);
    client.query("CREATE TABLE t (\"and\" int)").lines();
    let padding = " ".repeat(5000);
    assert_eq!(promptly(client, &format!("SELECT 1{}{padding}", " + 1".repeat(300))), "SELECT 1");
    let nested = format!("SELECT {}1{}{padding}", "(SELECT ".repeat(100), ")".repeat(100));
    assert_eq!(promptly(client, &nested), "SELECT 1");
    let keywords = format!("SELECT {}1 FROM t", "t.and + ".repeat(3000));
    assert_eq!(promptly(client, &keywords), "ERROR 54001");
}

#[test]
fn a_notice_is_sent_before_a_wait() {
    let cluster = start("--nodes 1");
    let holder = &mut cluster.connect(0);
    holder.batch_execute("CREATE TABLE t ()").unwrap();
    holder.batch_execute("BEGIN; LOCK t").unwrap();
    for sql in [
        "DO $$ BEGIN RAISE NOTICE 'waiting'; LOCK t; END $$",
        "DROP TABLE IF EXISTS absent; TABLE t",
    ] {
        let waiter = &mut raw(&cluster, 0);
        assert!(!waiter.query(sql).send().is_silent_for(PATIENCE), "{sql}");
        assert_eq!(waiter.receive().unwrap().0, b'N');
    }
}

#[test]
fn a_cancel_request_does_not_wait_for_its_statement() {
    let cluster = start("--nodes 1 --threads 1");
    let client = &mut raw(&cluster, 0);
    let slow = "SELECT repeat('x', 30000000) LIKE ANY (array_fill('%y%'::text, ARRAY[1000000]))";
    assert!(client.query(slow).send().is_silent_for(Duration::from_secs(1)));
    client.cancel();
    assert_eq!(client.lines(), ["ERROR 57014"]);
}

#[test]
fn a_client_that_stops_reading_can_be_stopped() {
    let cluster = start("--nodes 1");
    let operator = &mut cluster.connect(0);
    operator.batch_execute("CREATE TABLE t AS SELECT 0 AS v; SET lock_timeout = '15s'").unwrap();
    let rows_for_ever = "SELECT repeat('x', 1000) FROM generate_series(1, 1e9::int)";
    let notices = "DO $$ BEGIN LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP; END $$";
    for (flood, remedy, last_words) in [
        (rows_for_ever, "pg_terminate_backend", None),
        (&format!("COPY ({rows_for_ever}) TO STDOUT"), "pg_terminate_backend", None),
        (notices, "pg_terminate_backend", None),
        (rows_for_ever, "pg_cancel_backend", Some("ERROR 57014")),
        (&format!("SET statement_timeout = 500; {notices}"), "abs", Some("ERROR 57014")),
    ] {
        let stalled = &mut raw(&cluster, 0);
        let lines = stalled.query("BEGIN; UPDATE t SET v = 1 RETURNING pg_backend_pid()").lines();
        stalled.query(flood).send();
        std::thread::sleep(Duration::from_secs(1));
        rows(operator, &format!("SELECT {remedy}{}", lines[1]));
        operator.batch_execute("UPDATE t SET v = 2").unwrap();
        // What it then reads is whole messages.
        if let Some(last_words) = last_words {
            let messages = stalled.exchange();
            assert_eq!(describe(&messages[messages.len() - 2]).unwrap(), last_words);
        }
    }
}

#[test]
fn no_statement_outlasts_its_timeout() {
    let cluster = start("--nodes 1");
    let client = &mut raw(&cluster, 0);
    client
        .query("CREATE EXTENSION ltree; CREATE EXTENSION citext; SET statement_timeout = 2000")
        .lines();
    let words = |count| format!("ARRAY(SELECT 'w' || generate_series(1, {count}))");
    let (vector, others) =
        (format!("array_to_tsvector({})", words(60_000)), "array_fill('other'::text, '{900000}')");
    let labels = Vec::from_iter((0..240_000).map(|it| format!("'a{it}'"))).join(",");
    let level = |it| {
        format!("CREATE ROLE a{it} ROLE a{0}, b{0}; CREATE ROLE b{it} ROLE a{0}, b{0};", it - 1)
    };
    let ladder = String::from_iter((1..40).map(level));
    let doubled = String::from_iter(
        (1..45).map(|it| format!(", c{it} AS (SELECT c a, c b FROM c{} c)", it - 1)),
    );
    let joins = String::from_iter((1..400).map(|it| format!(" JOIN t t{it} USING (id)")));
    let table = "CREATE TABLE t (id int PRIMARY KEY, v int[]);";
    let subscripts = String::from_iter((1..50_000).map(|it| format!(", v[{it}]")));
    for sql in [
        format!("SELECT length(ts_delete({vector}, {others}))"),
        format!("SELECT length(setweight({vector}, 'A', {others}))"),
        "SELECT array_fill('a.b'::ltree, '{100000}') @> (repeat('c.', 60000) || 'c')::ltree"
            .to_owned(),
        "SELECT array_position(array_fill('a'::citext, '{200000}'), repeat('É', 999999)::citext)"
            .to_owned(),
        format!("CREATE TYPE e AS ENUM ({labels})"),
        format!("{table} CREATE ROLE a0; CREATE ROLE b0; {ladder} SET ROLE a0; TABLE t"),
        format!("WITH c0 AS (SELECT 1){doubled} SELECT a = b FROM c44"),
        format!("{table} SELECT FROM t{joins}"),
        format!("{table} INSERT INTO t (id{subscripts}) VALUES (1{})", ", 1".repeat(49_999)),
    ] {
        let answer = promptly(client, &format!("BEGIN; {sql}"));
        assert!(!answer.is_empty() && !answer.ends_with("XX000"), "{answer} to {sql:.200}");
        client.query("ROLLBACK").lines();
    }
}

#[test]
fn a_search_for_a_long_phrase_can_be_stopped() {
    let cluster = start("--nodes 1");
    let client = &mut raw(&cluster, 0);
    let places = "(SELECT string_agg((p * 60 + w % 60)::text, ',') FROM generate_series(1, 250) p)";
    let document = format!(
        "CREATE TABLE t AS SELECT string_agg('w' || w || ':' || {places}, ' ')::tsvector AS v \
         FROM generate_series(1, 2000) w"
    );
    assert_eq!(promptly(client, &document), "SELECT 1");
    client.query("SET statement_timeout = 300").lines();
    let (search, start) =
        (format!("SELECT v @@ '{}' FROM t", ["w:*"; 499].join(" <-> ")), Instant::now());
    assert_eq!(promptly(client, &search), "ERROR 57014");
    assert!(start.elapsed() < Duration::from_secs(3), "{:?}", start.elapsed());
}

#[test]
fn views_in_a_circle_are_dropped_at_a_commit() {
    let cluster = start("--nodes 1");
    let client = &mut raw(&cluster, 0);
    let circle = "BEGIN; CREATE TEMP TABLE t (x int) ON COMMIT DROP;
                  CREATE TEMP VIEW a AS TABLE t; CREATE TEMP VIEW b AS TABLE a;
                  CREATE OR REPLACE TEMP VIEW a AS SELECT b.x FROM b, t";
    client.query(circle).lines();
    // Without its fix this takes gigabytes in seconds.
    assert!(!client.query("COMMIT").send().is_silent_for(PATIENCE / 3));
    assert_eq!(client.lines(), ["COMMIT"]);
    assert_eq!(promptly(client, "TABLE b"), "ERROR 42P01");
}

#[test]
fn a_costly_filter_runs_where_it_can_be_stopped() {
    let cluster = start("--nodes 2");
    let client = &mut raw(&cluster, 0);
    client.query("CREATE TABLE t AS SELECT generate_series(1, 50) AS id").lines();
    client.query("SET statement_timeout = 500").lines();
    let path = format!("${}[*]?(@<0){}", "[*]?(exists($".repeat(12), "))".repeat(12));
    let document = "('[1,2,3,4,5,6,7,8,9,' || id || ']')::jsonb";
    let sql = format!("SELECT count(*) FROM t WHERE {document} @? '{path}'");
    assert_eq!(promptly(client, &sql), "ERROR 57014");
    for node in 0..2 {
        assert_eq!(promptly(&mut raw(&cluster, node), "UPDATE t SET id = id"), "UPDATE 50");
    }
}

#[test]
fn a_crowd_on_one_lock_delays_no_one_else() {
    const CROWD: usize = 1500;
    let cluster = start("--nodes 1");
    let other = &mut cluster.connect(0);
    other.batch_execute("CREATE TABLE t (id int)").unwrap();
    let join = |sql| {
        let mut client = raw(&cluster, 0);
        client.query(sql).send();
        client
    };
    let mut holders = Vec::from_iter((0..CROWD).map(|_| join("SELECT pg_advisory_lock_shared(1)")));
    holders.iter_mut().for_each(|holder| _ = holder.lines());
    let _waiters = Vec::from_iter((0..CROWD).map(|_| join("SELECT pg_advisory_lock(1)")));
    let started = Instant::now();
    for _ in 0..20 {
        other.batch_execute("INSERT INTO t VALUES (1); SELECT pg_sleep(0.1)").unwrap();
    }
    assert!(started.elapsed() < PATIENCE, "{:?}", started.elapsed());

    // A deadlock through the crowd is still found.
    let last = &mut raw(&cluster, 0);
    last.query("SELECT pg_advisory_lock(2)").lines();
    assert!(last.query("SELECT pg_advisory_lock(1)").send().is_silent_for(Duration::from_secs(1)));
    assert_eq!(promptly(&mut holders[0], "SELECT pg_advisory_lock(2)"), "ERROR 40P01");
}

#[test]
fn the_superuser_always_has_a_way_in() {
    let limit = [("TIDEPOOL_MAX_CONNECTIONS", "20")];
    let cluster = Cluster::start_in(&limit, TIDEPOOL, &["--nodes", "1"]);
    let admin = &mut cluster.connect(0);
    admin.batch_execute("CREATE USER app PASSWORD 'app'").unwrap();
    for option in ["NOLOGIN", "VALID UNTIL '2000-01-01'", "VALID UNTIL '2999-01-01'"] {
        assert_eq!(sqlstate(admin, &format!("ALTER ROLE tidepool {option}")), "22023");
    }
    admin.batch_execute("ALTER ROLE tidepool LOGIN VALID UNTIL 'infinity'").unwrap();
    let count = "SELECT count(*) FROM pg_stat_activity";
    eventually("it is alone", || rows(admin, count) == ["1"]);

    let login = [("user", "app"), ("database", "tidepool")];
    let log_in = || RawClient::log_in_with(cluster.port(0), "app", &login);
    let leaked = Vec::from_iter(std::iter::from_fn(|| log_in().ok()));
    assert_eq!(log_in().err().unwrap(), "FATAL 53300");
    assert_eq!(rows(&mut cluster.connect(0), count), [(leaked.len() + 2).to_string()]);
}

#[test]
fn transactions_that_wait_or_compute_leave_room_for_new_ones() {
    let cluster = start("--nodes 1 --threads 1");
    let mut clients = Vec::from_iter((0..400).map(|_| raw(&cluster, 0)));
    let (mut holder, mut last) = (raw(&cluster, 0), raw(&cluster, 0));
    holder.query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").lines();
    holder.query("BEGIN; SELECT FROM t FOR UPDATE").lines();
    let (reports, others) = clients.split_at_mut(10);
    let (blocked, idle) = others.split_at_mut(200);
    for report in &mut *reports {
        report.query("DO $$ BEGIN LOOP END LOOP; END $$").send();
    }
    blocked.iter_mut().for_each(|it| _ = it.query("UPDATE t SET n = n + 1 WHERE id = 1").send());
    idle.iter_mut().for_each(|it| _ = it.query("BEGIN").send());
    assert!(idle.iter_mut().all(|it| it.lines() == ["BEGIN"]));
    assert_eq!(promptly(&mut last, "INSERT INTO t VALUES (2, 0)"), "INSERT 0 1");

    assert_eq!(promptly(&mut holder, "COMMIT"), "COMMIT");
    assert!(blocked.iter_mut().all(|it| it.lines() == ["UPDATE 1"]));
    assert_eq!(rows(&mut cluster.connect(0), "SELECT sum(n) FROM t"), ["200"]);
    for report in reports {
        report.cancel();
        assert_eq!(report.lines(), ["ERROR 57014"]);
    }
}
